//! Converts the definitions of tables, constraints, indexes and sequences.

#![expect(
    non_upper_case_globals,
    reason = "the grammar's constants keep their C names"
)]

use std::ffi::c_char;

use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{AlterTableType, ConstrType, SortByDir, TableLikeOption};
use pg_raw_parse::raw::OnCommitAction;
use pg_raw_parse::{Node, nodes};
use siding_values::{Error, Result, bail, error};

use super::definition::relation_kind;
use super::query::nulls_first;
use super::rights::role;
use super::{
    Depth, cascades, each, expect_node, expression, flag, is_present, list, located, member_name,
    name, named_options, option_elements, option_name, optional_expression, optional_name,
    optional_text, refuse_if, relation, required, set_once, simple_value, text, type_name,
    unexpected, words,
};
use crate::ast::*;

/// The grammar keeps small choices as the letters that the catalog shows.
pub(super) fn letter(code: c_char) -> char {
    char::from(code.to_ne_bytes()[0])
}

pub(super) fn persistence(relation: Option<&nodes::RangeVar>) -> Persistence {
    match relation.map(|relation| letter(relation.relpersistence)) {
        Some('t') => Persistence::Temporary,
        Some('u') => Persistence::Unlogged,
        _ => Persistence::Permanent,
    }
}

fn on_commit(action: OnCommitAction::Type) -> Option<OnCommit> {
    match action {
        OnCommitAction::ONCOMMIT_PRESERVE_ROWS => Some(OnCommit::PreserveRows),
        OnCommitAction::ONCOMMIT_DELETE_ROWS => Some(OnCommit::DeleteRows),
        OnCommitAction::ONCOMMIT_DROP => Some(OnCommit::Drop),
        _ => None,
    }
}

/// Tools often spell out the default tablespace and access method, which are the only ones there are.
fn check_placement(tablespace: Option<&str>, method: Option<&str>) -> Result<()> {
    refuse_if(
        tablespace.is_some_and(|name| name != "pg_default"),
        "TABLESPACE",
    )?;
    refuse_if(
        method.is_some_and(|name| name != "heap"),
        "a table access method",
    )
}

pub(super) fn storage(options: &NodeList) -> Result<Vec<NamedOption>> {
    named_options(option_elements(options)?)
}

pub(super) fn create_table(create: &nodes::CreateStmt) -> Result<CreateTable> {
    refuse_if(
        create.partspec().is_some() || create.partbound().is_some(),
        "partitioning",
    )?;
    refuse_if(!create.inh_relations().is_empty(), "table inheritance")?;
    refuse_if(create.of_typename().is_some(), "CREATE TABLE ... OF")?;
    check_placement(create.tablespacename(), create.access_method())?;
    let elements = each(create.table_elts(), |element| match element {
        Node::ColumnDef(column) => Ok(TableElement::Column(Box::new(column_definition(column)?))),
        Node::Constraint(node) => Ok(TableElement::Constraint(Box::new(constraint(node, None)?))),
        Node::TableLikeClause(like) => Ok(TableElement::Like(
            relation(like.relation())?,
            like_options(like.options),
        )),
        _ => Err(unexpected()),
    })?;
    Ok(CreateTable {
        name: relation(create.relation())?,
        persistence: persistence(create.relation()),
        if_not_exists: create.if_not_exists,
        elements,
        on_commit: on_commit(create.oncommit),
        storage: storage(create.options())?,
    })
}

pub(super) fn create_table_as(
    into: &nodes::IntoClause,
    query: Query,
) -> Result<Box<CreateTableAs>> {
    check_placement(into.table_space_name(), into.access_method())?;
    Ok(Box::new(CreateTableAs {
        name: relation(into.rel())?,
        persistence: persistence(into.rel()),
        if_not_exists: false,
        materialized_view: false,
        columns: words(into.col_names())?,
        on_commit: on_commit(into.on_commit),
        storage: storage(into.options())?,
        query,
        with_data: !into.skip_data,
    }))
}

fn like_options(bits: u32) -> LikeOptions {
    LikeOptions {
        comments: bits & TableLikeOption::CREATE_TABLE_LIKE_COMMENTS != 0,
        constraints: bits & TableLikeOption::CREATE_TABLE_LIKE_CONSTRAINTS != 0,
        defaults: bits & TableLikeOption::CREATE_TABLE_LIKE_DEFAULTS != 0,
        generated: bits & TableLikeOption::CREATE_TABLE_LIKE_GENERATED != 0,
        identity: bits & TableLikeOption::CREATE_TABLE_LIKE_IDENTITY != 0,
        indexes: bits & TableLikeOption::CREATE_TABLE_LIKE_INDEXES != 0,
    }
}

fn column_definition(node: &nodes::ColumnDef) -> Result<ColumnDefinition> {
    refuse_if(
        node.compression().is_some() || node.storage_name().is_some(),
        "choosing how a column is stored",
    )?;
    refuse_if(!node.fdwoptions().is_empty(), "OPTIONS on a column")?;
    let clauses = each(node.constraints(), |clause| {
        Ok(expect_node!(Constraint, clause))
    })?;
    column(
        text(node.colname()),
        node.type_name(),
        node.coll_clause(),
        clauses,
    )
}

/// Puts together a column, or a domain, which has the same clauses.
pub(super) fn column<'a>(
    name: String,
    data_type: Option<&nodes::TypeName>,
    collate: Option<&nodes::CollateClause>,
    clauses: impl IntoIterator<Item = &'a nodes::Constraint>,
) -> Result<ColumnDefinition> {
    let mut column = ColumnDefinition {
        name,
        type_name: type_name(data_type)?,
        collation: collation(collate)?,
        not_null: None,
        default: None,
        identity: None,
        generated: None,
        constraints: Vec::new(),
    };
    for clause in clauses {
        add_clause(&mut column, clause).map_err(|error| located(error, clause.location))?;
    }
    if column.identity.is_some() && column.not_null == Some(false) {
        bail!(
            SYNTAX_ERROR,
            "conflicting NULL/NOT NULL declarations for column \"{}\"",
            column.name
        );
    }
    Ok(column)
}

fn collation(clause: Option<&nodes::CollateClause>) -> Result<Option<Name>> {
    clause.map(|clause| name(clause.collname())).transpose()
}

fn add_clause(column: &mut ColumnDefinition, clause: &nodes::Constraint) -> Result<()> {
    use ConstrType::*;
    let has_value =
        column.default.is_some() || column.identity.is_some() || column.generated.is_some();
    match clause.contype {
        CONSTR_NULL | CONSTR_NOTNULL => {
            refuse_if(clause.is_no_inherit, "NO INHERIT")?;
            let not_null = clause.contype == CONSTR_NOTNULL;
            if column.not_null.replace(not_null) == Some(!not_null) {
                bail!(
                    SYNTAX_ERROR,
                    "conflicting NULL/NOT NULL declarations for column \"{}\"",
                    column.name
                );
            }
        }
        CONSTR_DEFAULT | CONSTR_IDENTITY | CONSTR_GENERATED if has_value => {
            bail!(
                SYNTAX_ERROR,
                "multiple default values specified for column \"{}\"",
                column.name
            )
        }
        CONSTR_DEFAULT => column.default = Some(expression(clause.raw_expr())?),
        CONSTR_IDENTITY => column.identity = Some(identity(clause)?),
        CONSTR_GENERATED => {
            refuse_if(
                letter(clause.generated_kind) != 's',
                "a generated column that is not STORED",
            )?;
            column.generated = Some(expression(clause.raw_expr())?);
        }
        CONSTR_ATTR_DEFERRABLE
        | CONSTR_ATTR_NOT_DEFERRABLE
        | CONSTR_ATTR_DEFERRED
        | CONSTR_ATTR_IMMEDIATE => {
            let last = column
                .constraints
                .last_mut()
                .filter(|last| !matches!(last.kind, ConstraintKind::Check(_)));
            let Some(last) = last else {
                bail!(SYNTAX_ERROR, "misplaced DEFERRABLE or INITIALLY clause")
            };
            match clause.contype {
                CONSTR_ATTR_DEFERRABLE => last.deferrable = true,
                CONSTR_ATTR_DEFERRED => (last.deferrable, last.initially_deferred) = (true, true),
                CONSTR_ATTR_NOT_DEFERRABLE if last.initially_deferred => {
                    bail!(
                        SYNTAX_ERROR,
                        "constraint declared INITIALLY DEFERRED must be DEFERRABLE"
                    )
                }
                _ => {}
            }
        }
        _ => column
            .constraints
            .push(constraint(clause, Some(&column.name))?),
    }
    Ok(())
}

fn identity(clause: &nodes::Constraint) -> Result<Identity> {
    let options = sequence_options(option_elements(clause.options())?)?;
    Ok(Identity {
        always: letter(clause.generated_when) == 'a',
        options,
    })
}

/// Converts a constraint, which was written on `column` or else on the table.
pub(super) fn constraint(node: &nodes::Constraint, column: Option<&str>) -> Result<Constraint> {
    refuse_if(node.is_no_inherit, "NO INHERIT")?;
    refuse_if(
        node.without_overlaps || node.fk_with_period || node.pk_with_period,
        "a temporal key",
    )?;
    check_placement(node.indexspace(), None)?;
    let columns =
        |written| column.map_or_else(|| words(written), |column| Ok(vec![column.to_owned()]));
    let kind = match node.contype {
        ConstrType::CONSTR_CHECK | ConstrType::CONSTR_FOREIGN if !node.is_enforced => {
            return Err(Error::unsupported("NOT ENFORCED"));
        }
        ConstrType::CONSTR_CHECK => ConstraintKind::Check(expression(node.raw_expr())?),
        ConstrType::CONSTR_PRIMARY | ConstrType::CONSTR_UNIQUE => ConstraintKind::Key(Key {
            primary: node.contype == ConstrType::CONSTR_PRIMARY,
            columns: columns(node.keys())?,
            include: words(node.including())?,
            nulls_not_distinct: node.nulls_not_distinct,
            storage: storage(node.options())?,
            using_index: optional_text(node.indexname()),
        }),
        ConstrType::CONSTR_FOREIGN => ConstraintKind::ForeignKey(ForeignKey {
            columns: columns(node.fk_attrs())?,
            parent: relation(node.pktable())?,
            parent_columns: words(node.pk_attrs())?,
            match_full: letter(node.fk_matchtype) == 'f',
            on_update: referential_action(node.fk_upd_action),
            on_delete: referential_action(node.fk_del_action),
            delete_sets: words(node.fk_del_set_cols())?,
        }),
        ConstrType::CONSTR_EXCLUSION => ConstraintKind::Exclusion(Box::new(exclusion(node)?)),
        _ => return Err(Error::unsupported("this kind of constraint")),
    };
    Ok(Constraint {
        name: optional_text(node.conname()),
        kind,
        deferrable: node.deferrable,
        initially_deferred: node.initdeferred,
        not_valid: node.skip_validation,
    })
}

fn exclusion(node: &nodes::Constraint) -> Result<CreateIndex> {
    let pairs: Vec<_> = each(node.exclusions(), |pair| {
        let parts: Vec<Node> = each(list(pair)?, Ok)?;
        let [key, operator] = parts[..] else {
            return Err(unexpected());
        };
        let operator = match required(words(list(operator)?)?.pop())?.as_str() {
            "=" => ExclusionOperator::Equal,
            "&&" => ExclusionOperator::Overlap,
            other => {
                return Err(Error::unsupported(format_args!(
                    "the operator {other} in an exclusion constraint"
                )));
            }
        };
        Ok((
            index_key(expect_node!(IndexElem, key), Depth::TOP)?,
            operator,
        ))
    })?;
    let (keys, exclusion) = pairs.into_iter().unzip();
    Ok(CreateIndex {
        name: None,
        table: Name::default(),
        unique: false,
        nulls_not_distinct: false,
        exclusion,
        concurrently: false,
        if_not_exists: false,
        method: text(node.access_method()),
        keys,
        include: words(node.including())?,
        filter: optional_expression(node.where_clause())?,
        storage: storage(node.options())?,
    })
}

fn referential_action(code: c_char) -> ReferentialAction {
    match letter(code) {
        'r' => ReferentialAction::Restrict,
        'c' => ReferentialAction::Cascade,
        'n' => ReferentialAction::SetNull,
        'd' => ReferentialAction::SetDefault,
        _ => ReferentialAction::NoAction,
    }
}

pub(super) fn alter_table(alter: &nodes::AlterTableStmt) -> Result<AlterTable> {
    Ok(AlterTable {
        kind: relation_kind(alter.objtype)
            .ok_or_else(|| Error::unsupported("altering this kind of object"))?,
        name: relation(alter.relation())?,
        if_exists: alter.missing_ok,
        actions: each(alter.cmds(), |command| {
            table_action(expect_node!(AlterTableCmd, command))
        })?,
    })
}

fn table_action(command: &nodes::AlterTableCmd) -> Result<TableAction> {
    use AlterTableType::*;
    let (name, if_exists, cascade) = (
        text(command.name()),
        command.missing_ok,
        cascades(command.behavior),
    );
    let triggers = |triggers, at_origin| TableAction::EnableTriggers {
        triggers,
        enabled: (at_origin, false),
    };
    let tune = |tuning| TableAction::TuneColumn {
        column: text(command.name()),
        tuning,
    };
    let options = || storage(list(command.def())?);
    let names = |options: Vec<NamedOption>| options.into_iter().map(|option| option.name).collect();
    Ok(match command.subtype {
        AT_AddColumn => {
            let column = Box::new(column_definition(expect_node!(ColumnDef, command.def()))?);
            TableAction::AddColumn {
                column,
                if_not_exists: command.missing_ok,
            }
        }
        AT_DropColumn => TableAction::DropColumn {
            column: name,
            if_exists,
            cascade,
        },
        AT_AddConstraint => TableAction::AddConstraint(Box::new(constraint(
            expect_node!(Constraint, command.def()),
            None,
        )?)),
        AT_DropConstraint => TableAction::DropConstraint {
            name,
            if_exists,
            cascade,
        },
        AT_ValidateConstraint => TableAction::ValidateConstraint(name),
        AT_AlterConstraint => {
            let change = expect_node!(ATAlterConstraint, command.def());
            refuse_if(
                change.alter_enforceability || change.alter_inheritability,
                "this change to a constraint",
            )?;
            let (deferrable, initially_deferred) = (change.deferrable, change.initdeferred);
            TableAction::AlterConstraint {
                name: text(change.conname()),
                deferrable,
                initially_deferred,
            }
        }
        AT_EnableTrig | AT_DisableTrig => {
            triggers(TriggerChoice::Named(name), command.subtype == AT_EnableTrig)
        }
        AT_EnableTrigAll | AT_DisableTrigAll => {
            triggers(TriggerChoice::All, command.subtype == AT_EnableTrigAll)
        }
        AT_EnableTrigUser | AT_DisableTrigUser => {
            triggers(TriggerChoice::User, command.subtype == AT_EnableTrigUser)
        }
        AT_ChangeOwner => TableAction::Owner(role(command.newowner())?),
        AT_EnableAlwaysTrig | AT_EnableReplicaTrig => {
            let enabled = (command.subtype == AT_EnableAlwaysTrig, true);
            TableAction::EnableTriggers {
                triggers: TriggerChoice::Named(name),
                enabled,
            }
        }
        AT_SetRelOptions => TableAction::SetStorage(options()?),
        AT_ResetRelOptions => TableAction::ResetStorage(names(options()?)),
        AT_SetStatistics if command.name().is_some() => tune(ColumnTuning::Statistics(
            expect_node!(Integer, command.def()).ival,
        )),
        AT_SetStorage => tune(ColumnTuning::Storage(simple_value(command.def())?)),
        AT_SetCompression => tune(ColumnTuning::Compression(simple_value(command.def())?)),
        AT_SetOptions => tune(ColumnTuning::SetOptions(options()?)),
        AT_ResetOptions => tune(ColumnTuning::ResetOptions(names(options()?))),
        AT_ClusterOn | AT_DropCluster => TableAction::Cluster(optional_text(command.name())),
        AT_ReplicaIdentity => {
            let identity = expect_node!(ReplicaIdentityStmt, command.def());
            TableAction::ReplicaIdentity(match letter(identity.identity_type) {
                'd' => ReplicaIdentity::Default,
                'n' => ReplicaIdentity::Nothing,
                'f' => ReplicaIdentity::Full,
                _ => ReplicaIdentity::Index(text(identity.name())),
            })
        }
        AT_EnableRowSecurity | AT_DisableRowSecurity => {
            TableAction::RowSecurity(command.subtype == AT_EnableRowSecurity)
        }
        AT_ForceRowSecurity | AT_NoForceRowSecurity => {
            TableAction::ForceRowSecurity(command.subtype == AT_ForceRowSecurity)
        }
        AT_DropOids => TableAction::AsItIs,
        AT_SetTableSpace => check_placement(command.name(), None).map(|()| TableAction::AsItIs)?,
        AT_SetAccessMethod => {
            check_placement(None, command.name()).map(|()| TableAction::AsItIs)?
        }
        AT_SetLogged | AT_SetUnLogged => TableAction::SetLogged(command.subtype == AT_SetLogged),
        _ => TableAction::AlterColumn {
            column: name,
            action: column_action(command)?,
        },
    })
}

fn column_action(command: &nodes::AlterTableCmd) -> Result<ColumnAction> {
    use AlterTableType::*;
    Ok(match command.subtype {
        AT_AlterColumnType => {
            let column = expect_node!(ColumnDef, command.def());
            ColumnAction::SetType {
                type_name: type_name(column.type_name())?,
                collation: collation(column.coll_clause())?,
                using: optional_expression(column.raw_default())?,
            }
        }
        AT_ColumnDefault => ColumnAction::SetDefault(optional_expression(command.def())?),
        AT_SetNotNull | AT_DropNotNull => {
            ColumnAction::SetNotNull(command.subtype == AT_SetNotNull)
        }
        AT_AddIdentity => {
            ColumnAction::AddIdentity(identity(expect_node!(Constraint, command.def()))?)
        }
        AT_SetIdentity => {
            let options = option_elements(list(command.def())?)?;
            let (when, others): (Vec<_>, _) = options
                .into_iter()
                .partition(|option| option_name(option) == "generated");
            let always = when
                .last()
                .map(|when| matches!(when.arg(), Node::Integer(code) if code.ival == 'a' as i32));
            ColumnAction::SetIdentity {
                always,
                options: sequence_options(others)?,
            }
        }
        AT_DropIdentity => ColumnAction::DropIdentity {
            if_exists: command.missing_ok,
        },
        AT_DropExpression => ColumnAction::DropExpression {
            if_exists: command.missing_ok,
        },
        AT_AttachPartition | AT_DetachPartition => return Err(Error::unsupported("partitioning")),
        _ => return Err(Error::unsupported("this form of ALTER TABLE")),
    })
}

pub(super) fn create_index(index: &nodes::IndexStmt) -> Result<CreateIndex> {
    check_placement(index.table_space(), None)?;
    let include = each(index.index_including_params(), |column| {
        let key = index_key(expect_node!(IndexElem, column), Depth::TOP)?;
        match key {
            IndexKey {
                expr: Expr::Column(mut parts, _),
                collation: None,
                operator_class: None,
                descending: false,
                nulls_first: None,
            } => required(parts.pop()),
            _ => Err(Error::unsupported("anything but a plain column in INCLUDE")),
        }
    })?;
    Ok(CreateIndex {
        name: optional_text(index.idxname()),
        table: relation(index.relation())?,
        unique: index.unique,
        nulls_not_distinct: index.nulls_not_distinct,
        exclusion: Vec::new(),
        concurrently: index.concurrent,
        if_not_exists: index.if_not_exists,
        method: text(index.access_method()),
        keys: each(index.index_params(), |key| index_key(key, Depth::TOP))?,
        include,
        filter: optional_expression(index.where_clause())?,
        storage: named_options(index.options())?,
    })
}

pub(super) fn index_key(key: &nodes::IndexElem, depth: Depth) -> Result<IndexKey> {
    refuse_if(
        !key.opclassopts().is_empty(),
        "an operator class with parameters",
    )?;
    Ok(IndexKey {
        expr: key.name().map_or_else(
            || depth.expression(key.expr()),
            |name| Ok(Expr::column(name)),
        )?,
        collation: optional_name(key.collation())?,
        operator_class: optional_name(key.opclass())?,
        descending: key.ordering == SortByDir::SORTBY_DESC,
        nulls_first: nulls_first(key.nulls_ordering),
    })
}

pub(super) fn sequence_options(written: Vec<&nodes::DefElem>) -> Result<SequenceOptions> {
    let mut options = SequenceOptions::default();
    for option in written {
        let value = option.arg();
        let optional_number = || is_present(value).then(|| big_integer(value)).transpose();
        match option_name(option) {
            "as" => set_once(
                &mut options.type_name,
                type_name(Some(expect_node!(TypeName, value)))?,
                option,
            ),
            "increment" => set_once(&mut options.increment, big_integer(value)?, option),
            "minvalue" => set_once(&mut options.minimum, optional_number()?, option),
            "maxvalue" => set_once(&mut options.maximum, optional_number()?, option),
            "start" => set_once(&mut options.start, big_integer(value)?, option),
            "restart" => set_once(&mut options.restart, optional_number()?, option),
            "cache" => set_once(&mut options.cache, big_integer(value)?, option),
            "cycle" => set_once(&mut options.cycle, flag(value)?, option),
            "owned_by" if words(list(value)?)? == ["none"] => {
                set_once(&mut options.owned_by, None, option)
            }
            "owned_by" => set_once(
                &mut options.owned_by,
                Some(member_name(list(value)?)?),
                option,
            ),
            "sequence_name" => set_once(&mut options.sequence_name, name(list(value)?)?, option),
            other => Err(Error::unsupported(format_args!(
                "the sequence option \"{other}\""
            ))),
        }?;
    }
    Ok(options)
}

fn big_integer(node: Node) -> Result<i64> {
    let text = simple_value(node)?;
    text.parse()
        .map_err(|_| match text.contains(['.', 'e', 'E']) {
            true => error!(
                INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type bigint: \"{text}\""
            ),
            false => error!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "value \"{text}\" is out of range for type bigint"
            ),
        })
}
