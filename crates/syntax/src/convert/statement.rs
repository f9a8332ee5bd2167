//! Converts statements, and those among them that steer a session.

use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{DiscardMode, ReindexObjectType, TransactionStmtKind, VariableSetKind};
use pg_raw_parse::{Node, nodes};
use siding_values::{Error, NoSession, Result, Type, Value, bail};

use super::definition::definition;
use super::query::into_clause;
use super::{
    Depth, cascades, each, flag, is_present, named_options, option_elements, option_name,
    optional_expression, optional_text, refuse_if, relation, relations, required, set_once,
    simple_value, text, type_name, unexpected, words,
};
use crate::ast::*;

/// The bits of a cursor's `options`.
mod cursor {
    pub const BINARY: i32 = 0x1;
    pub const SCROLL: i32 = 0x2;
    pub const NO_SCROLL: i32 = 0x4;
    pub const HOLD: i32 = 0x20;
}

/// Converts one statement.
pub fn statement(node: Node) -> Result<Statement> {
    let top = Depth::TOP;
    Ok(match node {
        Node::SelectStmt(select) if into_clause(select).is_none() => {
            Statement::Data(top.data_statement(node)?)
        }
        Node::InsertStmt(_) | Node::UpdateStmt(_) | Node::DeleteStmt(_) | Node::MergeStmt(_) => {
            Statement::Data(top.data_statement(node)?)
        }
        Node::TransactionStmt(control) => Statement::Transaction(transaction_control(control)?),
        Node::VariableSetStmt(set) => set_variable(set)?,
        Node::VariableShowStmt(show) => {
            Statement::Show(optional_text(show.name().filter(|name| *name != "all")))
        }
        Node::ConstraintsSetStmt(set) => Statement::SetConstraints {
            names: relations(set.constraints())?,
            deferred: set.deferred,
        },
        Node::DiscardStmt(discard) => Statement::Discard(match discard.target {
            DiscardMode::DISCARD_ALL => Discard::All,
            DiscardMode::DISCARD_PLANS => Discard::Plans,
            DiscardMode::DISCARD_SEQUENCES => Discard::Sequences,
            _ => Discard::Temporary,
        }),
        Node::CopyStmt(node) => Statement::Copy(Box::new(copy(node)?)),
        Node::DeclareCursorStmt(node) => Statement::Declare(Box::new(declare(node)?)),
        Node::FetchStmt(node) => fetch(node),
        Node::ClosePortalStmt(close) => Statement::Close(optional_text(close.portalname())),
        Node::PrepareStmt(prepare) => Statement::Prepare {
            name: text(prepare.name()),
            parameters: each(prepare.argtypes(), |name| type_name(Some(name)))?,
            statement: top.data_statement(prepare.query())?,
        },
        Node::ExecuteStmt(execute) => Statement::Execute {
            name: text(execute.name()),
            arguments: top.expressions(execute.params())?,
        },
        Node::DeallocateStmt(deallocate) => Statement::Deallocate(optional_text(deallocate.name())),
        Node::ListenStmt(listen) => Statement::Listen(text(listen.conditionname())),
        Node::UnlistenStmt(unlisten) => {
            Statement::Unlisten(optional_text(unlisten.conditionname()))
        }
        Node::NotifyStmt(notify) => Statement::Notify {
            channel: text(notify.conditionname()),
            payload: text(notify.payload()),
        },
        Node::DoStmt(node) => do_block(node)?,
        Node::CallStmt(call) => Statement::Call(top.call(required(call.funccall())?)?),
        Node::ExplainStmt(explain) => Statement::Explain {
            options: named_options(explain.options())?,
            statement: Box::new(statement(explain.query())?),
        },
        Node::LockStmt(node) => lock(node)?,
        Node::TruncateStmt(truncate) => Statement::Truncate {
            tables: each(truncate.relations(), |it| {
                super::relation_with_only(Some(super::expect_node!(RangeVar, it)))
            })?,
            restart_identity: truncate.restart_seqs,
            cascade: cascades(truncate.behavior),
        },
        Node::VacuumStmt(vacuum) => Statement::Vacuum {
            analyze_only: !vacuum.is_vacuumcmd,
            options: named_options(vacuum.options())?,
            tables: each(vacuum.rels(), |table| {
                Ok((relation(table.relation())?, words(table.va_cols())?))
            })?,
        },
        Node::ReindexStmt(node) => reindex(node)?,
        Node::CheckPointStmt(_) => Statement::Checkpoint,
        _ => Statement::Definition(Box::new(definition(node)?)),
    })
}

fn transaction_control(control: &nodes::TransactionStmt) -> Result<TransactionControl> {
    use TransactionStmtKind::*;
    let savepoint = text(control.savepoint_name());
    Ok(match control.kind {
        TRANS_STMT_BEGIN | TRANS_STMT_START => {
            let start = control.kind == TRANS_STMT_START;
            TransactionControl::Begin {
                modes: transaction_modes(control.options())?,
                start,
            }
        }
        TRANS_STMT_COMMIT => TransactionControl::Commit {
            chain: control.chain,
        },
        TRANS_STMT_ROLLBACK => TransactionControl::Rollback {
            chain: control.chain,
        },
        TRANS_STMT_SAVEPOINT => TransactionControl::Savepoint(savepoint),
        TRANS_STMT_RELEASE => TransactionControl::Release(savepoint),
        TRANS_STMT_ROLLBACK_TO => TransactionControl::RollbackTo(savepoint),
        _ => return Err(Error::unsupported("two-phase commit")),
    })
}

fn transaction_modes(options: &NodeList) -> Result<TransactionModes> {
    let mut modes = TransactionModes::default();
    for option in option_elements(options)? {
        match option_name(option) {
            "transaction_read_only" => modes.read_only = Some(flag(option.arg())?),
            "transaction_deferrable" => modes.deferrable = Some(flag(option.arg())?),
            _ => {
                modes.isolation = Some(match simple_value(option.arg())?.as_str() {
                    "read uncommitted" => IsolationLevel::ReadUncommitted,
                    "read committed" => IsolationLevel::ReadCommitted,
                    "repeatable read" => IsolationLevel::RepeatableRead,
                    "serializable" => IsolationLevel::Serializable,
                    _ => return Err(unexpected()),
                });
            }
        }
    }
    Ok(modes)
}

pub(super) fn set_variable(set: &nodes::VariableSetStmt) -> Result<Statement> {
    let name = text(set.name());
    let value = match set.kind {
        VariableSetKind::VAR_SET_VALUE => SetValue::List(each(set.args(), setting)?),
        VariableSetKind::VAR_SET_DEFAULT => SetValue::Default,
        VariableSetKind::VAR_SET_CURRENT => SetValue::Current,
        VariableSetKind::VAR_RESET => return Ok(Statement::Reset(Some(name))),
        VariableSetKind::VAR_RESET_ALL => return Ok(Statement::Reset(None)),
        _ => {
            let control = match name.as_str() {
                "TRANSACTION" => TransactionControl::Set,
                "SESSION CHARACTERISTICS" => TransactionControl::SetDefault,
                _ => return Err(Error::unsupported(format_args!("SET {name}"))),
            };
            return Ok(Statement::Transaction(control(transaction_modes(
                set.args(),
            )?)));
        }
    };
    Ok(Statement::Set {
        name,
        value,
        local: set.is_local,
    })
}

fn setting(node: Node) -> Result<String> {
    match node {
        Node::TypeCast(interval) => {
            let mut text = simple_value(interval.arg())?;
            // The fields after it, as in `INTERVAL '5' HOUR`, say what a bare number means.
            let modifiers = type_name(interval.type_name())?.modifiers;
            if !modifiers.is_empty() {
                let ty = Type::INTERVAL.with_modifiers(&modifiers)?;
                text = Value::from_text(&text, &ty, &NoSession)?.to_text(&ty, &NoSession);
            }
            Ok(format!("INTERVAL '{text}'"))
        }
        Node::ParamRef(parameter) => bail!(
            SYNTAX_ERROR,
            "syntax error at or near \"${}\"",
            parameter.number
        ),
        value => simple_value(value),
    }
}

fn copy(copy: &nodes::CopyStmt) -> Result<CopyStatement> {
    if copy.filename().is_some() || copy.is_program {
        return Err(
            Error::unsupported("COPY with a file or a program on the server")
                .with_hint("Use STDIN or STDOUT, as psql's \\copy does."),
        );
    }
    let columns = words(copy.attlist())?;
    let direction = if is_present(copy.query()) {
        CopyDirection::OutOfQuery(Depth::TOP.data_statement(copy.query())?)
    } else if copy.is_from {
        let filter = optional_expression(copy.where_clause())?;
        CopyDirection::IntoTable {
            table: relation(copy.relation())?,
            columns,
            filter,
        }
    } else {
        CopyDirection::OutOfTable {
            table: relation(copy.relation())?,
            columns,
        }
    };
    Ok(CopyStatement {
        direction,
        options: named_options(copy.options())?,
    })
}

fn declare(declare: &nodes::DeclareCursorStmt) -> Result<DeclareCursor> {
    let has = |option| declare.options & option != 0;
    if has(cursor::SCROLL) && has(cursor::NO_SCROLL) {
        bail!(
            INVALID_CURSOR_DEFINITION,
            "cannot specify both SCROLL and NO SCROLL"
        );
    }
    let statement = Depth::TOP.data_statement(declare.query())?;
    let locks = matches!(&statement, DataStatement::Query(query) if !query.locking.is_empty());
    refuse_if(
        locks && has(cursor::SCROLL | cursor::HOLD),
        "FOR UPDATE in a cursor that scrolls or is held",
    )?;
    Ok(DeclareCursor {
        name: text(declare.portalname()),
        binary: has(cursor::BINARY),
        scroll: has(cursor::SCROLL | cursor::NO_SCROLL).then_some(has(cursor::SCROLL)),
        hold: has(cursor::HOLD),
        statement,
    })
}

fn fetch(fetch: &nodes::FetchStmt) -> Statement {
    let direction = match fetch.direction {
        nodes::FetchDirection::FETCH_FORWARD => FetchDirection::Forward,
        nodes::FetchDirection::FETCH_BACKWARD => FetchDirection::Backward,
        nodes::FetchDirection::FETCH_ABSOLUTE => FetchDirection::Absolute,
        _ => FetchDirection::Relative,
    };
    // ALL is the largest `long`, which has 32 bits on Windows.
    #[allow(clippy::useless_conversion, reason = "it is of use on Windows")]
    let count = match fetch.how_many {
        std::ffi::c_long::MAX => i64::MAX,
        count => count.into(),
    };
    Statement::Fetch {
        cursor: text(fetch.portalname()),
        direction: direction(count),
        discard: fetch.ismove,
    }
}

fn do_block(block: &nodes::DoStmt) -> Result<Statement> {
    let (mut language, mut body) = (None, None);
    for option in block.args() {
        let slot = if option_name(option) == "language" {
            &mut language
        } else {
            &mut body
        };
        set_once(slot, simple_value(option.arg())?, option)?;
    }
    let Some(body) = body else {
        bail!(SYNTAX_ERROR, "no inline code specified")
    };
    Ok(Statement::Do { language, body })
}

fn lock(lock: &nodes::LockStmt) -> Result<Statement> {
    let mode = match lock.mode {
        1 => TableLock::AccessShare,
        2 => TableLock::RowShare,
        3 => TableLock::RowExclusive,
        4 => TableLock::ShareUpdateExclusive,
        5 => TableLock::Share,
        6 => TableLock::ShareRowExclusive,
        7 => TableLock::Exclusive,
        _ => TableLock::AccessExclusive,
    };
    Ok(Statement::Lock {
        tables: relations(lock.relations())?,
        mode,
        no_wait: lock.nowait,
    })
}

fn reindex(reindex: &nodes::ReindexStmt) -> Result<Statement> {
    refuse_if(
        reindex.kind == ReindexObjectType::REINDEX_OBJECT_SYSTEM,
        "REINDEX SYSTEM",
    )?;
    let target = match reindex.kind {
        ReindexObjectType::REINDEX_OBJECT_INDEX => {
            ReindexTarget::Index(relation(reindex.relation())?)
        }
        ReindexObjectType::REINDEX_OBJECT_TABLE => {
            ReindexTarget::Table(relation(reindex.relation())?)
        }
        ReindexObjectType::REINDEX_OBJECT_SCHEMA => ReindexTarget::Schema(text(reindex.name())),
        _ => ReindexTarget::Database,
    };
    Ok(Statement::Reindex {
        target,
        options: named_options(reindex.params())?,
    })
}
