//! Converts queries.

use pg_raw_parse::list::{CastNodeList, NodeList};
use pg_raw_parse::nodes::{CTEMaterialize, GroupingSetKind, SetOperation, SortByDir, SortByNulls};
use pg_raw_parse::raw::{JoinType, LimitOption, LockClauseStrength, LockWaitPolicy};
use pg_raw_parse::{Node, nodes};
use siding_values::{Error, Result, bail, error};

use super::{
    Depth, each, expect_node, is_present, list, optional_text, position, refuse_if, relations,
    required, text, type_name, typed_words, unexpected, words,
};
use crate::ast::*;

impl Depth {
    pub(super) fn query_node(self, node: Node) -> Result<Box<Query>> {
        self.query(expect_node!(SelectStmt, node))
    }

    fn query(self, select: &nodes::SelectStmt) -> Result<Box<Query>> {
        if into_clause(select).is_some() {
            bail!(SYNTAX_ERROR, "SELECT ... INTO is not allowed here");
        }
        self.query_without_into(select)
    }

    /// Converts a query whose INTO clause, if it has one, the caller has dealt with.
    pub(super) fn query_without_into(self, select: &nodes::SelectStmt) -> Result<Box<Query>> {
        // A query costs the layers above several times the stack that an expression does.
        let inner = self.deeper()?.deeper()?.deeper()?;
        let body = if select.op != SetOperation::SETOP_NONE {
            inner.set_operation(select)?
        } else if select.values_lists().is_empty() {
            QueryBody::Select(inner.select(select)?)
        } else {
            QueryBody::Values(each(select.values_lists(), |row| {
                inner.expressions(list(row)?)
            })?)
        };
        let with_ties = select.limit_option == LimitOption::LIMIT_OPTION_WITH_TIES;
        if with_ties
            && matches!(select.limit_count(), Node::A_Const(count) if count.val().is_none())
        {
            bail!(
                INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                "row count cannot be null in FETCH FIRST ... WITH TIES clause"
            );
        }
        Ok(Box::new(Query {
            with: inner.with(select.with_clause())?,
            body,
            order_by: inner.order_by(select.sort_clause())?,
            limit: inner.optional(select.limit_count())?,
            offset: inner.optional(select.limit_offset())?,
            with_ties,
            locking: each(select.locking_clause(), locking)?,
        }))
    }

    /// The grammar nests a chain to the left, so that side is walked by a loop.
    fn set_operation(self, top: &nodes::SelectStmt) -> Result<QueryBody> {
        let mut operands = vec![*self.query(required(top.rarg())?)?];
        let mut left = required(top.larg())?;
        while left.op == top.op && left.all == top.all && !has_trailing_clauses(left) {
            operands.push(*self.query(required(left.rarg())?)?);
            left = required(left.larg())?;
        }
        operands.push(*self.query_without_into(left)?);
        operands.reverse();
        let operator = match top.op {
            SetOperation::SETOP_UNION => SetOperator::Union,
            SetOperation::SETOP_INTERSECT => SetOperator::Intersect,
            _ => SetOperator::Except,
        };
        Ok(QueryBody::SetOperation {
            operator,
            all: top.all,
            operands,
        })
    }

    fn select(self, select: &nodes::SelectStmt) -> Result<Box<Select>> {
        let distinct = match select.distinct_clause().first() {
            None => Distinct::No,
            Some(Node::None) => Distinct::Rows,
            Some(_) => Distinct::On(self.expressions(select.distinct_clause())?),
        };
        let windows = each(select.window_clause(), |window| {
            let window = expect_node!(WindowDef, window);
            Ok((text(window.name()), self.window(window)?))
        })?;
        Ok(Box::new(Select {
            distinct,
            targets: each(select.target_list(), |target| self.target(target))?,
            from: self.sources(select.from_clause())?,
            filter: self.optional(select.where_clause())?,
            group_by: each(select.group_clause(), |entry| self.group_by(entry))?,
            group_distinct: select.group_distinct,
            having: self.optional(select.having_clause())?,
            windows,
        }))
    }

    pub(super) fn target(self, target: &nodes::ResTarget) -> Result<Target> {
        Ok(Target {
            expr: self.expression(target.val())?,
            alias: optional_text(target.name()),
        })
    }

    fn group_by(self, node: Node) -> Result<GroupBy> {
        let Node::GroupingSet(set) = node else {
            return self.expression(node).map(GroupBy::Expr);
        };
        let inner = self.deeper()?;
        Ok(match set.kind {
            GroupingSetKind::GROUPING_SET_EMPTY => GroupBy::Empty,
            GroupingSetKind::GROUPING_SET_ROLLUP => {
                GroupBy::Rollup(inner.expressions(set.content())?)
            }
            GroupingSetKind::GROUPING_SET_CUBE => GroupBy::Cube(inner.expressions(set.content())?),
            GroupingSetKind::GROUPING_SET_SETS => {
                GroupBy::Sets(each(set.content(), |entry| inner.group_by(entry))?)
            }
            _ => return Err(unexpected()),
        })
    }

    pub(super) fn order_by(self, entries: &CastNodeList<nodes::SortBy>) -> Result<Vec<OrderBy>> {
        each(entries, |entry| {
            let descending = match words(entry.use_op())?.last().map(String::as_str) {
                None => entry.sortby_dir == SortByDir::SORTBY_DESC,
                Some("<") => false,
                Some(">") => true,
                Some(operator) => {
                    return Err(Error::unsupported(format_args!(
                        "ORDER BY ... USING {operator}"
                    )));
                }
            };
            let nulls_first = nulls_first(entry.sortby_nulls);
            Ok(OrderBy {
                expr: self.expression(entry.node())?,
                descending,
                nulls_first,
            })
        })
    }

    pub(super) fn with(self, with: Option<&nodes::WithClause>) -> Result<Option<With>> {
        let Some(with) = with else { return Ok(None) };
        let tables = each(with.ctes(), |table| {
            refuse_if(
                matches!(table.ctequery(), Node::MergeStmt(_)),
                "MERGE in a WITH query",
            )?;
            Ok(CommonTable {
                name: text(table.ctename()),
                columns: words(table.aliascolnames())?,
                materialized: (table.ctematerialized != CTEMaterialize::CTEMaterializeDefault)
                    .then_some(table.ctematerialized == CTEMaterialize::CTEMaterializeAlways),
                statement: self.data_statement(table.ctequery())?,
                search: table.search_clause().map(search).transpose()?,
                cycle: table
                    .cycle_clause()
                    .map(|clause| self.cycle(clause))
                    .transpose()?,
                position: position(table.location),
            })
        })?;
        Ok(Some(With {
            recursive: with.recursive,
            tables,
        }))
    }

    fn cycle(self, clause: &nodes::CTECycleClause) -> Result<Box<Cycle>> {
        Ok(Box::new(Cycle {
            columns: words(clause.cycle_col_list())?,
            mark: text(clause.cycle_mark_column()),
            marked: self.expression(clause.cycle_mark_value())?,
            unmarked: self.expression(clause.cycle_mark_default())?,
            path: text(clause.cycle_path_column()),
        }))
    }

    pub(super) fn sources(self, items: &NodeList) -> Result<Vec<FromItem>> {
        each(items, |item| self.source(item))
    }

    pub(super) fn source(self, node: Node) -> Result<FromItem> {
        Ok(match node {
            Node::RangeVar(table) => FromItem::Table {
                name: super::relation_with_only(Some(table))?,
                alias: alias(table.alias())?,
            },
            Node::RangeSubselect(subquery) if subquery.alias().is_none() => {
                let error = error!(SYNTAX_ERROR, "subquery in FROM must have an alias");
                return Err(error.with_hint("For example, FROM (SELECT ...) [AS] foo."));
            }
            Node::RangeSubselect(subquery) => FromItem::Subquery {
                query: self.query_node(subquery.subquery())?,
                lateral: subquery.lateral,
                alias: alias(subquery.alias())?,
            },
            Node::RangeFunction(functions) => self.functions(functions)?,
            Node::JoinExpr(join) => FromItem::Join(self.deeper()?.join(join)?),
            Node::RangeTableSample(_) => return Err(Error::unsupported("TABLESAMPLE")),
            _ => return Err(Error::unsupported("this kind of table in FROM")),
        })
    }

    fn functions(self, node: &nodes::RangeFunction) -> Result<FromItem> {
        let mut functions = each(node.functions(), |pair| {
            let pair = list(pair)?;
            let columns = each(list(required(pair.get(1))?)?, |column| {
                field(expect_node!(ColumnDef, column))
            })?;
            Ok(FromFunction {
                call: self.expression(required(pair.first())?)?,
                columns,
            })
        })?;
        if !node.coldeflist().is_empty() {
            match &mut functions[..] {
                [only] if only.columns.is_empty() => only.columns = each(node.coldeflist(), field)?,
                _ => bail!(
                    SYNTAX_ERROR,
                    "ROWS FROM() needs a column definition list for each function, inside it"
                ),
            }
        }
        Ok(FromItem::Functions {
            functions,
            lateral: node.lateral,
            ordinality: node.ordinality,
            alias: alias(node.alias())?,
        })
    }

    fn join(self, join: &nodes::JoinExpr) -> Result<Box<Join>> {
        let kind = match join.jointype {
            JoinType::JOIN_INNER => JoinKind::Inner,
            JoinType::JOIN_LEFT => JoinKind::Left,
            JoinType::JOIN_RIGHT => JoinKind::Right,
            JoinType::JOIN_FULL => JoinKind::Full,
            _ => return Err(unexpected()),
        };
        let condition = if join.is_natural {
            JoinCondition::Natural
        } else if join.using_clause().is_empty() {
            self.optional(join.quals())?
                .map_or(JoinCondition::Cross, JoinCondition::On)
        } else {
            let alias = join.join_using_alias().map(|alias| text(alias.aliasname()));
            JoinCondition::Using {
                columns: typed_words(join.using_clause()),
                alias,
            }
        };
        let (left, right) = (self.source(join.larg())?, self.source(join.rarg())?);
        Ok(Box::new(Join {
            kind,
            left,
            right,
            condition,
            alias: alias(join.alias())?,
        }))
    }
}

/// The INTO clause of a query, which in a set operation belongs to the first operand.
pub(super) fn into_clause(mut select: &nodes::SelectStmt) -> Option<&nodes::IntoClause> {
    while let Some(left) = select.larg() {
        select = left;
    }
    select.into_clause()
}

fn search(clause: &nodes::CTESearchClause) -> Result<Search> {
    let (columns, sequence) = (
        words(clause.search_col_list())?,
        text(clause.search_seq_column()),
    );
    Ok(Search {
        breadth_first: clause.search_breadth_first,
        columns,
        sequence,
    })
}

fn has_trailing_clauses(select: &nodes::SelectStmt) -> bool {
    select.with_clause().is_some()
        || !select.sort_clause().is_empty()
        || !select.locking_clause().is_empty()
        || is_present(select.limit_count())
        || is_present(select.limit_offset())
}

pub(super) fn nulls_first(order: SortByNulls::Type) -> Option<bool> {
    (order != SortByNulls::SORTBY_NULLS_DEFAULT).then_some(order == SortByNulls::SORTBY_NULLS_FIRST)
}

/// A column that has a name and a type and nothing else.
pub(super) fn field(column: &nodes::ColumnDef) -> Result<(String, TypeName)> {
    refuse_if(column.coll_clause().is_some(), "COLLATE on a field")?;
    Ok((text(column.colname()), type_name(column.type_name())?))
}

fn alias(alias: Option<&nodes::Alias>) -> Result<Option<Alias>> {
    alias
        .map(|alias| {
            Ok(Alias {
                name: text(alias.aliasname()),
                columns: words(alias.colnames())?,
            })
        })
        .transpose()
}

fn locking(clause: &nodes::LockingClause) -> Result<Locking> {
    let strength = match clause.strength {
        LockClauseStrength::LCS_FORKEYSHARE => RowLock::KeyShare,
        LockClauseStrength::LCS_FORSHARE => RowLock::Share,
        LockClauseStrength::LCS_FORNOKEYUPDATE => RowLock::NoKeyUpdate,
        _ => RowLock::Update,
    };
    let wait = match clause.wait_policy {
        LockWaitPolicy::LockWaitSkip => LockWait::SkipLocked,
        LockWaitPolicy::LockWaitError => LockWait::NoWait,
        _ => LockWait::Wait,
    };
    Ok(Locking {
        strength,
        of: relations(clause.locked_rels())?,
        wait,
    })
}
