//! Converts expressions.

use pg_raw_parse::list::NodeList;
use pg_raw_parse::raw::{
    BoolExprType, BoolTestType, CoercionForm, MinMaxOp, NullTestType, SubLinkType,
};
use pg_raw_parse::{ConstValue, Node, nodes, raw};
use siding_values::{Error, Result, bail, error};

use super::{
    Depth, each, expect_node, is_present, list, located, name, name_from_parts, optional_text,
    position, required, text, type_name, unexpected, word, words,
};
use crate::ast::*;

/// The bits of a window's `frame_options`.
mod frame {
    pub const NOT_DEFAULT: i32 = 0x1;
    pub const ROWS: i32 = 0x4;
    pub const GROUPS: i32 = 0x8;
    /// The bit for the end of a frame is the one above that for its start.
    pub const START_UNBOUNDED_PRECEDING: i32 = 0x20;
    pub const START_UNBOUNDED_FOLLOWING: i32 = 0x80;
    pub const START_OFFSET_PRECEDING: i32 = 0x800;
    pub const START_OFFSET_FOLLOWING: i32 = 0x2000;
    pub const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
    pub const EXCLUDE_GROUP: i32 = 0x10000;
    pub const EXCLUDE_TIES: i32 = 0x20000;
}

impl Depth {
    pub(super) fn expression(self, node: Node) -> Result<Expr> {
        let inner = self.deeper()?;
        Ok(match node {
            Node::A_Const(constant) => {
                Expr::Literal(literal(constant)?, position(constant.location))
            }
            Node::ParamRef(parameter) => match u32::try_from(parameter.number) {
                Ok(number @ 1..=65_535) => Expr::Parameter(number, position(parameter.location)),
                _ => bail!(
                    UNDEFINED_PARAMETER,
                    "there is no parameter ${}",
                    parameter.number
                ),
            },
            Node::ColumnRef(column) => column_reference(column)?,
            Node::SetToDefault(default) => Expr::Default(position(default.location)),
            Node::A_Expr(operation) => inner.operation(operation)?,
            Node::BoolExpr(logic) => inner.logic(logic)?,
            Node::NullTest(test) => {
                let negated = test.nulltesttype == NullTestType::IS_NOT_NULL;
                Expr::Is {
                    operand: inner.boxed(test.arg())?,
                    test: IsTest::Null,
                    negated,
                }
            }
            Node::BooleanTest(test) => inner.boolean_test(test)?,
            Node::SubLink(link) => inner.subquery(link)?,
            Node::A_ArrayExpr(array) => Expr::Array(
                inner.expressions(array.elements())?,
                position(array.location),
            ),
            Node::RowExpr(row) => Expr::Row(inner.expressions(row.args())?),
            Node::CaseExpr(case) => inner.case(case)?,
            Node::TypeCast(cast) => inner
                .expression(cast.arg())?
                .cast(type_name(cast.type_name())?),
            Node::CollateClause(clause) => Expr::Collate {
                operand: inner.boxed(clause.arg())?,
                collation: name(clause.collname())?,
            },
            Node::FuncCall(call) => Expr::Call(inner.call(call)?),
            Node::CoalesceExpr(coalesce) => Expr::Coalesce(inner.expressions(coalesce.args())?),
            Node::MinMaxExpr(extreme) if extreme.op == MinMaxOp::IS_GREATEST => {
                Expr::Greatest(inner.expressions(extreme.args())?)
            }
            Node::MinMaxExpr(extreme) => Expr::Least(inner.expressions(extreme.args())?),
            Node::GroupingFunc(call) => {
                Expr::Grouping(inner.expressions(call.args())?, position(call.location))
            }
            Node::SQLValueFunction(function) => current(function)?,
            Node::A_Indirection(indirection) => inner.indirection(indirection)?,
            Node::CurrentOfExpr(cursor) => Expr::CurrentOf(text(cursor.cursor_name())),
            Node::XmlExpr(_) | Node::XmlSerialize(_) => return Err(Error::unsupported("XML")),
            _ => return Err(Error::unsupported("this kind of expression")),
        })
    }

    pub(super) fn optional(self, node: Node) -> Result<Option<Expr>> {
        is_present(node).then(|| self.expression(node)).transpose()
    }

    pub(super) fn expressions(self, nodes: &NodeList) -> Result<Vec<Expr>> {
        each(nodes, |node| self.expression(node))
    }

    fn boxed(self, node: Node) -> Result<Box<Expr>> {
        self.expression(node).map(Box::new)
    }

    fn operation(self, node: &nodes::A_Expr) -> Result<Expr> {
        use nodes::A_Expr_Kind::*;
        let operator = name_from_parts(words(node.name())?, node.location)?;
        let position = operator.position;
        if !is_present(node.lexpr()) {
            return Ok(Expr::Operator {
                operator,
                left: None,
                right: self.boxed(node.rexpr())?,
            });
        }
        let left = self.boxed(node.lexpr())?;
        Ok(match node.kind {
            AEXPR_OP | AEXPR_LIKE | AEXPR_ILIKE | AEXPR_SIMILAR => Expr::Operator {
                operator,
                left: Some(left),
                right: self.boxed(node.rexpr())?,
            },
            AEXPR_OP_ANY | AEXPR_OP_ALL => {
                let quantifier = if node.kind == AEXPR_OP_ANY {
                    Quantifier::Any
                } else {
                    Quantifier::All
                };
                Expr::QuantifiedArray {
                    left,
                    operator,
                    quantifier,
                    array: self.boxed(node.rexpr())?,
                }
            }
            AEXPR_DISTINCT | AEXPR_NOT_DISTINCT => {
                let negated = node.kind == AEXPR_NOT_DISTINCT;
                Expr::Distinct {
                    left,
                    right: self.boxed(node.rexpr())?,
                    negated,
                    position,
                }
            }
            AEXPR_NULLIF => Expr::NullIf(left, self.boxed(node.rexpr())?),
            AEXPR_IN => {
                let list = self.expressions(list(node.rexpr())?)?;
                Expr::InList {
                    operand: left,
                    list,
                    negated: operator.name == "<>",
                    position,
                }
            }
            AEXPR_BETWEEN | AEXPR_NOT_BETWEEN | AEXPR_BETWEEN_SYM | AEXPR_NOT_BETWEEN_SYM => {
                let bounds = list(node.rexpr())?;
                Expr::Between {
                    operand: left,
                    low: self.boxed(required(bounds.get(0))?)?,
                    high: self.boxed(required(bounds.get(1))?)?,
                    negated: matches!(node.kind, AEXPR_NOT_BETWEEN | AEXPR_NOT_BETWEEN_SYM),
                    symmetric: matches!(node.kind, AEXPR_BETWEEN_SYM | AEXPR_NOT_BETWEEN_SYM),
                    position,
                }
            }
            _ => return Err(unexpected()),
        })
    }

    fn logic(self, node: &nodes::BoolExpr) -> Result<Expr> {
        let mut operands = self.expressions(node.args())?;
        Ok(match node.boolop {
            BoolExprType::AND_EXPR => Expr::And(operands),
            BoolExprType::OR_EXPR => Expr::Or(operands),
            _ => Expr::Not(Box::new(required(operands.pop())?)),
        })
    }

    fn boolean_test(self, node: &nodes::BooleanTest) -> Result<Expr> {
        let (test, negated) = match node.booltesttype {
            BoolTestType::IS_TRUE => (IsTest::True, false),
            BoolTestType::IS_NOT_TRUE => (IsTest::True, true),
            BoolTestType::IS_FALSE => (IsTest::False, false),
            BoolTestType::IS_NOT_FALSE => (IsTest::False, true),
            BoolTestType::IS_UNKNOWN => (IsTest::Unknown, false),
            _ => (IsTest::Unknown, true),
        };
        Ok(Expr::Is {
            operand: self.boxed(node.arg())?,
            test,
            negated,
        })
    }

    fn subquery(self, link: &nodes::SubLink) -> Result<Expr> {
        let query = self.query_node(link.subselect())?;
        let quantifier = match link.sub_link_type {
            SubLinkType::EXISTS_SUBLINK => return Ok(Expr::Exists(query)),
            SubLinkType::EXPR_SUBLINK => return Ok(Expr::Subquery(query)),
            SubLinkType::ARRAY_SUBLINK => return Ok(Expr::ArraySubquery(query)),
            SubLinkType::ANY_SUBLINK => Quantifier::Any,
            SubLinkType::ALL_SUBLINK => Quantifier::All,
            _ => return Err(unexpected()),
        };
        let operator = if link.oper_name().is_empty() {
            vec!["=".to_owned()]
        } else {
            words(link.oper_name())?
        };
        let operator = name_from_parts(operator, link.location)?;
        Ok(Expr::QuantifiedQuery {
            left: self.boxed(link.testexpr())?,
            operator,
            quantifier,
            query,
        })
    }

    fn case(self, case: &nodes::CaseExpr) -> Result<Expr> {
        let branches = each(case.args(), |branch| {
            let branch = expect_node!(CaseWhen, branch);
            Ok((
                self.expression(branch.expr())?,
                self.expression(branch.result())?,
            ))
        })?;
        let operand = self.optional(case.arg())?.map(Box::new);
        Ok(Expr::Case {
            operand,
            branches,
            otherwise: self.optional(case.defresult())?.map(Box::new),
        })
    }

    pub(super) fn call(self, node: &nodes::FuncCall) -> Result<Box<Call>> {
        let mut call = Box::new(Call {
            name: name_from_parts(words(node.funcname())?, node.location)?,
            star: node.agg_star,
            distinct: node.agg_distinct,
            variadic: node.func_variadic,
            order_by: self.order_by(node.agg_order())?,
            within_group: node.agg_within_group,
            filter: self.optional(node.agg_filter())?,
            special_syntax: node.funcformat == CoercionForm::COERCE_SQL_SYNTAX,
            ..Call::default()
        });
        for argument in node.args() {
            if let Node::NamedArgExpr(named) = argument {
                let name = text(named.name());
                if call
                    .named_arguments
                    .iter()
                    .any(|(earlier, _)| *earlier == name)
                {
                    bail!(SYNTAX_ERROR, "argument name \"{name}\" used more than once");
                }
                call.named_arguments
                    .push((name, self.expression(named.arg())?));
            } else if call.named_arguments.is_empty() {
                call.arguments.push(self.expression(argument)?);
            } else {
                bail!(
                    SYNTAX_ERROR,
                    "positional argument cannot follow named argument"
                );
            }
        }
        if let Some(over) = node.over() {
            call.over = Some(match over.name() {
                Some(name) => Over::Named(name.to_owned(), position(over.location)),
                None => Over::Window(Box::new(self.window(over)?)),
            });
        }
        Ok(call)
    }

    pub(super) fn window(self, window: &nodes::WindowDef) -> Result<Window> {
        let has_frame = window.frame_options & frame::NOT_DEFAULT != 0;
        Ok(Window {
            base: optional_text(window.refname()),
            partition_by: self.expressions(window.partition_clause())?,
            order_by: self.order_by(window.order_clause())?,
            frame: has_frame.then(|| self.frame(window)).transpose()?,
        })
    }

    fn frame(self, window: &nodes::WindowDef) -> Result<Frame> {
        let options = window.frame_options;
        let units = match options & (frame::ROWS | frame::GROUPS) {
            frame::ROWS => FrameUnits::Rows,
            frame::GROUPS => FrameUnits::Groups,
            _ => FrameUnits::Range,
        };
        let exclusion = match options
            & (frame::EXCLUDE_CURRENT_ROW | frame::EXCLUDE_GROUP | frame::EXCLUDE_TIES)
        {
            frame::EXCLUDE_CURRENT_ROW => FrameExclusion::CurrentRow,
            frame::EXCLUDE_GROUP => FrameExclusion::Group,
            frame::EXCLUDE_TIES => FrameExclusion::Ties,
            _ => FrameExclusion::NoOthers,
        };
        let start = self.frame_bound(options, window.start_offset())?;
        Ok(Frame {
            units,
            start,
            end: self.frame_bound(options >> 1, window.end_offset())?,
            exclusion,
        })
    }

    fn frame_bound(self, options: i32, offset: Node) -> Result<FrameBound> {
        Ok(if options & frame::START_UNBOUNDED_PRECEDING != 0 {
            FrameBound::UnboundedPreceding
        } else if options & frame::START_UNBOUNDED_FOLLOWING != 0 {
            FrameBound::UnboundedFollowing
        } else if options & frame::START_OFFSET_PRECEDING != 0 {
            FrameBound::Preceding(self.expression(offset)?)
        } else if options & frame::START_OFFSET_FOLLOWING != 0 {
            FrameBound::Following(self.expression(offset)?)
        } else {
            FrameBound::CurrentRow
        })
    }

    /// The grammar's list of steps becomes nested nodes, so the operand is as deep as the list is long.
    fn indirection(self, node: &nodes::A_Indirection) -> Result<Expr> {
        let inner = node
            .indirection()
            .iter()
            .try_fold(self, |depth, _| depth.deeper())?;
        let mut result = inner.expression(node.arg())?;
        let mut subscripts = Vec::new();
        for step in node.indirection() {
            if let Node::A_Indices(indices) = step {
                subscripts.push(inner.subscript(indices)?);
                continue;
            }
            let operand = Box::new(subscripted(result, std::mem::take(&mut subscripts)));
            result = match step {
                Node::A_Star(_) => Expr::AllFields(operand),
                field => Expr::Field {
                    operand,
                    field: word(field)?,
                },
            };
        }
        Ok(subscripted(result, subscripts))
    }

    pub(super) fn subscript(self, indices: &nodes::A_Indices) -> Result<Subscript> {
        Ok(if indices.is_slice {
            Subscript::Slice {
                lower: self.optional(indices.lidx())?,
                upper: self.optional(indices.uidx())?,
            }
        } else {
            Subscript::Index(self.expression(indices.uidx())?)
        })
    }
}

fn subscripted(operand: Expr, subscripts: Vec<Subscript>) -> Expr {
    if subscripts.is_empty() {
        operand
    } else {
        Expr::Subscript {
            operand: Box::new(operand),
            subscripts,
        }
    }
}

fn literal(constant: &nodes::A_Const) -> Result<Literal> {
    Ok(match constant.val() {
        None => Literal::Null,
        Some(ConstValue::Integer(integer)) => Literal::Integer(integer),
        Some(ConstValue::Float(number)) => {
            // -2147483648 is too large until its sign is applied.
            number
                .parse()
                .map_or_else(|_| Literal::Number(number.to_owned()), Literal::Integer)
        }
        Some(ConstValue::Boolean(boolean)) => Literal::Boolean(boolean),
        Some(ConstValue::String(string)) => Literal::String(string.to_owned()),
        Some(ConstValue::BitString(bits)) => Literal::Bits(bits.to_owned()),
        Some(_) => return Err(unexpected()),
    })
}

fn column_reference(column: &nodes::ColumnRef) -> Result<Expr> {
    let parts: Vec<String> = column
        .fields()
        .iter()
        .filter_map(|part| optional_text(part.as_str()))
        .collect();
    if column.fields().len() > 4 {
        let error = error!(
            SYNTAX_ERROR,
            "improper qualified name (too many dotted names): {}",
            parts.join(".")
        );
        return Err(located(error, column.location));
    }
    let position = position(column.location);
    Ok(if parts.len() < column.fields().len() {
        Expr::Star(parts, position)
    } else {
        Expr::Column(parts, position)
    })
}

fn current(function: &nodes::SQLValueFunction) -> Result<Expr> {
    use raw::SQLValueFunctionOp::*;
    let current = match function.op {
        SVFOP_CURRENT_DATE => Current::Date,
        SVFOP_CURRENT_TIME | SVFOP_CURRENT_TIME_N => Current::Time,
        SVFOP_CURRENT_TIMESTAMP | SVFOP_CURRENT_TIMESTAMP_N => Current::Timestamp,
        SVFOP_LOCALTIME | SVFOP_LOCALTIME_N => Current::LocalTime,
        SVFOP_LOCALTIMESTAMP | SVFOP_LOCALTIMESTAMP_N => Current::LocalTimestamp,
        SVFOP_CURRENT_ROLE => Current::CurrentRole,
        SVFOP_CURRENT_USER => Current::CurrentUser,
        SVFOP_USER => Current::User,
        SVFOP_SESSION_USER => Current::SessionUser,
        SVFOP_CURRENT_CATALOG => Current::Catalog,
        SVFOP_CURRENT_SCHEMA => Current::Schema,
        _ => return Err(unexpected()),
    };
    Ok(Expr::Current(
        current,
        (function.typmod >= 0).then_some(function.typmod),
    ))
}
