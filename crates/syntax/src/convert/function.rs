//! Converts the definitions of functions, procedures and triggers.

use pg_raw_parse::nodes::{FunctionParameterMode, ObjectType};
use pg_raw_parse::{Node, nodes};
use siding_values::{Error, Result, bail};

use super::statement::set_variable;
use super::{
    Depth, each, element_type_name, expect_node, expression, flag, list, name, option_name,
    optional_expression, optional_text, refuse_if, relation, required, set_once, simple_value,
    text, type_name, typed_words, words,
};
use crate::ast::*;

/// The bits of a trigger's `timing` and `events`.
mod trigger {
    pub const BEFORE: i16 = 1 << 1;
    pub const INSERT: i16 = 1 << 2;
    pub const DELETE: i16 = 1 << 3;
    pub const UPDATE: i16 = 1 << 4;
    pub const TRUNCATE: i16 = 1 << 5;
    pub const INSTEAD: i16 = 1 << 6;
}

pub(super) fn create_function(create: &nodes::CreateFunctionStmt) -> Result<CreateFunction> {
    let (mut language, mut source, mut options) = (None, None, FunctionOptions::default());
    for option in create.options() {
        match option_name(option) {
            "language" => set_once(&mut language, simple_value(option.arg())?, option)?,
            "as" => set_once(&mut source, words(list(option.arg())?)?, option)?,
            _ => add_option(&mut options, option)?,
        }
    }
    Ok(CreateFunction {
        name: name(create.funcname())?,
        procedure: create.is_procedure,
        or_replace: create.replace,
        parameters: each(create.parameters(), parameter)?,
        returns: create.return_type().map(signature_type).transpose()?,
        returns_set: create.return_type().is_some_and(|name| name.setof),
        language,
        body: body(source, create.sql_body())?,
        options,
    })
}

pub(super) fn create_aggregate(define: &nodes::DefineStmt) -> Result<CreateAggregate> {
    refuse_if(define.oldstyle, "CREATE AGGREGATE with BASETYPE")?;
    // The grammar gives the parameters, and then how many come before ORDER BY.
    let arguments: Vec<Node> = each(define.args(), Ok)?;
    refuse_if(
        matches!(arguments.get(1), Some(Node::Integer(direct)) if direct.ival >= 0),
        "an ordered-set aggregate",
    )?;
    let parameters = match arguments.first() {
        None | Some(Node::None) => Vec::new(),
        Some(written) => each(list(*written)?, |it| {
            parameter(expect_node!(FunctionParameter, it))
        })?,
    };
    let (mut state, mut initial, mut step, mut finish) = (None, None, None, None);
    let mut options = FunctionOptions::default();
    for option in define.definition() {
        let named = || type_name(Some(expect_node!(TypeName, option.arg())));
        match option_name(option) {
            "stype" => state = Some(named()?),
            "initcond" => initial = Some(simple_value(option.arg())?),
            "sfunc" => step = Some(named()?.name),
            "finalfunc" => finish = Some(named()?.name),
            "parallel" => add_option(&mut options, option)?,
            other => {
                return Err(Error::unsupported(format_args!(
                    "the aggregate option \"{other}\""
                )));
            }
        }
    }
    let (Some(state), Some(step)) = (state, step) else {
        bail!(
            INVALID_FUNCTION_DEFINITION,
            "aggregate stype and sfunc must be specified"
        );
    };
    Ok(CreateAggregate {
        name: super::name_from_parts(typed_words(define.defnames()), -1)?,
        or_replace: define.replace,
        parameters,
        state,
        initial,
        step,
        finish,
        options,
    })
}

fn signature_type(written: &nodes::TypeName) -> Result<SignatureType> {
    if !written.pct_type {
        return element_type_name(written).map(SignatureType::Named);
    }
    let mut parts = typed_words(written.names());
    let column = required(parts.pop())?;
    Ok(SignatureType::LikeColumn(
        super::name_from_parts(parts, written.location)?,
        column,
    ))
}

fn body(source: Option<Vec<String>>, inline: Node) -> Result<FunctionBody> {
    match (source, inline) {
        (None, Node::None) => bail!(INVALID_FUNCTION_DEFINITION, "no function body specified"),
        (Some(mut source), Node::None) => {
            refuse_if(source.len() > 1, "a function in a shared library")?;
            Ok(FunctionBody::Text(required(source.pop())?))
        }
        (Some(_), _) => bail!(
            INVALID_FUNCTION_DEFINITION,
            "duplicate function body specified"
        ),
        (None, Node::ReturnStmt(result)) => Ok(FunctionBody::Return(Box::new(expression(
            result.returnval(),
        )?))),
        (None, block) => Ok(FunctionBody::Atomic(each(
            list(required(list(block)?.first())?)?,
            atomic_statement,
        )?)),
    }
}

fn atomic_statement(node: Node) -> Result<DataStatement> {
    let Node::ReturnStmt(result) = node else {
        return Depth::TOP.data_statement(node);
    };
    let targets = vec![Target {
        expr: expression(result.returnval())?,
        alias: None,
    }];
    let query = Query::from(QueryBody::Select(Box::new(Select {
        targets,
        ..Select::default()
    })));
    Ok(DataStatement::Query(Box::new(query)))
}

fn parameter(parameter: &nodes::FunctionParameter) -> Result<FunctionParameter> {
    let mode = match parameter.mode {
        FunctionParameterMode::FUNC_PARAM_OUT => ParameterMode::Out,
        FunctionParameterMode::FUNC_PARAM_INOUT => ParameterMode::InOut,
        FunctionParameterMode::FUNC_PARAM_VARIADIC => ParameterMode::Variadic,
        FunctionParameterMode::FUNC_PARAM_TABLE => ParameterMode::Table,
        _ => ParameterMode::In,
    };
    let written = required(parameter.arg_type())?;
    refuse_if(written.setof, "SETOF here")?;
    Ok(FunctionParameter {
        name: optional_text(parameter.name()),
        mode,
        type_name: signature_type(written)?,
        default: optional_expression(parameter.defexpr())?,
    })
}

fn add_option(options: &mut FunctionOptions, option: &nodes::DefElem) -> Result<()> {
    let value = option.arg();
    let positive_number = || match simple_value(value)?.parse::<f32>() {
        Ok(number) if number > 0.0 => Ok(number),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "{} must be positive",
            option_name(option).to_uppercase()
        ),
    };
    match option_name(option) {
        "volatility" => {
            let volatility = match simple_value(value)?.as_str() {
                "immutable" => Volatility::Immutable,
                "stable" => Volatility::Stable,
                _ => Volatility::Volatile,
            };
            set_once(&mut options.volatility, volatility, option)
        }
        "strict" => set_once(&mut options.strict, flag(value)?, option),
        "security" => set_once(&mut options.security_definer, flag(value)?, option),
        "leakproof" => set_once(&mut options.leakproof, flag(value)?, option),
        "parallel" => set_once(&mut options.parallel, simple_value(value)?, option),
        "cost" => positive_number().and_then(|cost: f32| set_once(&mut options.cost, cost, option)),
        "rows" => positive_number().and_then(|rows: f32| set_once(&mut options.rows, rows, option)),
        "set" => {
            options
                .settings
                .push(match set_variable(expect_node!(VariableSetStmt, value))? {
                    Statement::Set { name, value, .. } => (name, value),
                    Statement::Reset(Some(name)) => (name, SetValue::Default),
                    _ => {
                        return Err(Error::unsupported(
                            "this form of SET or RESET on a function",
                        ));
                    }
                });
            Ok(())
        }
        other => Err(Error::unsupported(format_args!(
            "the function option \"{other}\""
        ))),
    }
}

pub(super) fn alter_function(alter: &nodes::AlterFunctionStmt) -> Result<Definition> {
    let mut options = FunctionOptions::default();
    alter
        .actions()
        .iter()
        .try_for_each(|option| add_option(&mut options, option))?;
    Ok(Definition::AlterFunction {
        function: signature(alter.objtype, required(alter.func())?)?,
        options,
    })
}

pub(super) fn signature(
    kind: ObjectType::Type,
    function: &nodes::ObjectWithArgs,
) -> Result<Signature> {
    let kind = match kind {
        ObjectType::OBJECT_FUNCTION => RoutineKind::Function,
        ObjectType::OBJECT_PROCEDURE => RoutineKind::Procedure,
        ObjectType::OBJECT_AGGREGATE => RoutineKind::Aggregate,
        _ => RoutineKind::Routine,
    };
    let arguments = each(function.objargs(), |argument| {
        type_name(Some(expect_node!(TypeName, argument)))
    })?;
    Ok(Signature {
        kind,
        name: name(function.objname())?,
        arguments: (!function.args_unspecified).then_some(arguments),
    })
}

pub(super) fn create_trigger(create: &nodes::CreateTrigStmt) -> Result<CreateTrigger> {
    refuse_if(create.constrrel().is_some(), "FROM in a constraint trigger")?;
    let mut tables = [None, None];
    for transition in create.transition_rels() {
        let Node::TriggerTransition(transition) = transition else {
            continue;
        };
        refuse_if(
            !transition.is_table,
            "naming a row in the REFERENCING clause",
        )?;
        let repeated = tables[usize::from(transition.is_new)]
            .replace(text(transition.name()))
            .is_some();
        refuse_if(repeated, "naming a transition table twice")?;
    }
    let [old_table, new_table] = tables;
    Ok(CreateTrigger {
        name: text(create.trigname()),
        table: relation(create.relation())?,
        or_replace: create.replace,
        timing: match create.timing {
            trigger::BEFORE => Timing::Before,
            trigger::INSTEAD => Timing::InsteadOf,
            _ => Timing::After,
        },
        on_insert: create.events & trigger::INSERT != 0,
        on_update: create.events & trigger::UPDATE != 0,
        on_delete: create.events & trigger::DELETE != 0,
        on_truncate: create.events & trigger::TRUNCATE != 0,
        update_columns: words(create.columns())?,
        for_each_row: create.row,
        condition: optional_expression(create.when_clause())?,
        function: name(create.funcname())?,
        arguments: typed_words(create.args()),
        old_table,
        new_table,
        constraint: create
            .isconstraint
            .then_some((create.deferrable, create.initdeferred)),
    })
}
