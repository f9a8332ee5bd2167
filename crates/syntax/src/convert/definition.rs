//! Converts the statements that define, rename and drop objects of any kind.

use pg_raw_parse::nodes::{ConstrType, ObjectType, ViewCheckOption};
use pg_raw_parse::{Node, nodes};
use siding_values::{Error, Result, bail};

use super::query::{field, into_clause};
use super::rights::{self, role};
use super::table::{self, letter, persistence, sequence_options};
use super::{
    Depth, cascades, each, expect_node, function, list, member_name, name, name_from_parts,
    option_elements, option_name, optional_expression, optional_text, refuse_if, relation,
    required, set_once, simple_value, text, type_name, typed_words, unexpected, word, words,
};
use crate::ast::*;

pub(super) fn definition(node: Node) -> Result<Definition> {
    Ok(match node {
        Node::CreateStmt(create) => Definition::CreateTable(table::create_table(create)?),
        Node::SelectStmt(select) => {
            let query = *Depth::TOP.query_without_into(select)?;
            Definition::CreateTableAs(table::create_table_as(
                required(into_clause(select))?,
                query,
            )?)
        }
        Node::CreateTableAsStmt(create) => create_table_as(create)?,
        Node::AlterTableStmt(alter) => Definition::AlterTable(table::alter_table(alter)?),
        Node::IndexStmt(index) => Definition::CreateIndex(table::create_index(index)?),
        Node::ViewStmt(view) => Definition::CreateView(create_view(view)?),
        Node::RefreshMatViewStmt(refresh) => Definition::RefreshMaterializedView {
            name: relation(refresh.relation())?,
            with_data: !refresh.skip_data,
            concurrently: refresh.concurrent,
        },
        Node::CreateSeqStmt(create) => Definition::CreateSequence {
            name: relation(create.sequence())?,
            persistence: persistence(create.sequence()),
            if_not_exists: create.if_not_exists,
            options: sequence_options(option_elements(create.options())?)?,
        },
        Node::AlterSeqStmt(alter) => Definition::AlterSequence {
            name: relation(alter.sequence())?,
            if_exists: alter.missing_ok,
            options: sequence_options(option_elements(alter.options())?)?,
        },
        Node::CreateSchemaStmt(create) => create_schema(create)?,
        Node::CreateEnumStmt(create) => Definition::CreateEnum {
            name: name_from_parts(typed_words(create.type_name()), -1)?,
            labels: typed_words(create.vals()),
        },
        Node::AlterEnumStmt(alter) => alter_enum(alter)?,
        Node::CompositeTypeStmt(create) => Definition::CreateComposite {
            name: relation(create.typevar())?,
            fields: each(create.coldeflist(), field)?,
        },
        Node::CreateDomainStmt(create) => Definition::CreateDomain(create_domain(create)?),
        Node::AlterDomainStmt(alter) => Definition::AlterDomain {
            name: name(alter.type_name())?,
            action: domain_action(alter)?,
        },
        Node::CreateFunctionStmt(create) => {
            Definition::CreateFunction(function::create_function(create)?)
        }
        Node::AlterFunctionStmt(alter) => function::alter_function(alter)?,
        Node::CreateTrigStmt(create) => {
            Definition::CreateTrigger(function::create_trigger(create)?)
        }
        Node::DefineStmt(define) if define.kind == ObjectType::OBJECT_COLLATION => {
            create_collation(define)?
        }
        Node::DefineStmt(define) if define.kind == ObjectType::OBJECT_AGGREGATE => {
            Definition::CreateAggregate(Box::new(function::create_aggregate(define)?))
        }
        Node::CreateExtensionStmt(create) => create_extension(create)?,
        Node::DropStmt(drop) => Definition::Drop {
            objects: each(drop.objects(), |node| object(drop.remove_type, node))?,
            if_exists: drop.missing_ok,
            cascade: cascades(drop.behavior),
            concurrently: drop.concurrent,
        },
        Node::RenameStmt(node) => {
            let within = relation_kind(node.relation_type)
                .filter(|_| node.rename_type == ObjectType::OBJECT_COLUMN);
            Definition::Rename {
                object: renamed(node)?,
                new_name: text(node.newname()),
                if_exists: node.missing_ok,
                within,
            }
        }
        Node::AlterObjectSchemaStmt(alter) => Definition::SetSchema {
            object: object(
                alter.object_type,
                alter.relation().map_or(alter.object(), Node::RangeVar),
            )?,
            schema: text(alter.newschema()),
            if_exists: alter.missing_ok,
        },
        Node::AlterOwnerStmt(alter) => Definition::SetOwner {
            object: object(alter.object_type, alter.object())?,
            owner: role(alter.newowner())?,
        },
        Node::CommentStmt(comment) => Definition::Comment {
            object: object(comment.objtype, comment.object())?,
            text: optional_text(comment.comment().filter(|text| !text.is_empty())),
        },
        Node::SecLabelStmt(label) => Definition::SecurityLabel {
            provider: optional_text(label.provider()),
            object: object(label.objtype, label.object())?,
            label: optional_text(label.label()),
        },
        Node::CreateRoleStmt(create) => rights::create_role(create)?,
        Node::AlterRoleStmt(alter) => rights::alter_role(alter)?,
        Node::DropRoleStmt(drop) => Definition::DropRole {
            roles: rights::roles(drop.roles())?,
            if_exists: drop.missing_ok,
        },
        Node::GrantStmt(grant) => Definition::Grant(rights::grant(grant)?),
        Node::AlterDefaultPrivilegesStmt(alter) => rights::default_privileges(alter)?,
        Node::ReassignOwnedStmt(reassign) => Definition::ReassignOwned {
            roles: rights::roles(reassign.roles())?,
            heir: role(reassign.newrole())?,
        },
        Node::DropOwnedStmt(drop) => Definition::DropOwned {
            roles: rights::roles(drop.roles())?,
            cascade: cascades(drop.behavior),
        },
        Node::CreatePolicyStmt(create) => rights::create_policy(create)?,
        Node::AlterPolicyStmt(alter) => rights::alter_policy(alter)?,
        Node::AlterDatabaseSetStmt(alter) => set_default(alter.dbname(), None, alter.setstmt())?,
        Node::AlterRoleSetStmt(alter) => {
            refuse_if(alter.role().is_none(), "ALTER ROLE ALL")?;
            set_default(alter.database(), Some(role(alter.role())?), alter.setstmt())?
        }
        Node::GrantRoleStmt(grant) => rights::grant_role(grant)?,
        _ => return Err(unsupported_statement(node)),
    })
}

fn unsupported_statement(node: Node) -> Error {
    Error::unsupported(match node {
        Node::CreatedbStmt(_) | Node::DropdbStmt(_) => {
            return Error::unsupported("creating or dropping a database")
                .with_hint("A node holds one database. Use a schema, or start another node.");
        }
        Node::AlterDatabaseStmt(_) => "this form of ALTER DATABASE",
        Node::AlterSystemStmt(_) => "ALTER SYSTEM",
        Node::DefineStmt(_) => "defining a base type, an operator or an object of text search",
        Node::CreateCastStmt(_) => "CREATE CAST",
        Node::CreateRangeStmt(_) => "defining a range type",
        Node::CreateStatsStmt(_) => "CREATE STATISTICS",
        Node::RuleStmt(_) => "CREATE RULE",
        Node::ClusterStmt(_) => "CLUSTER",
        _ => "this statement",
    })
}

fn set_default(
    database: Option<&str>,
    role: Option<Role>,
    set: Option<&nodes::VariableSetStmt>,
) -> Result<Definition> {
    let setting = match super::statement::set_variable(required(set)?)? {
        Statement::Set { name, value, .. } => Some((name, value)),
        Statement::Reset(name) => name.map(|name| (name, SetValue::Default)),
        _ => return Err(Error::unsupported("this form of SET as a default")),
    };
    Ok(Definition::SetDefault {
        database: optional_text(database),
        role,
        setting,
    })
}

fn create_table_as(node: &nodes::CreateTableAsStmt) -> Result<Definition> {
    refuse_if(
        matches!(node.query(), Node::ExecuteStmt(_)),
        "CREATE TABLE ... AS EXECUTE",
    )?;
    let into = required(nodes::CreateTableAsStmt::into(node))?;
    let mut create = table::create_table_as(into, *Depth::TOP.query_node(node.query())?)?;
    create.if_not_exists = node.if_not_exists;
    create.materialized_view = node.objtype == ObjectType::OBJECT_MATVIEW;
    Ok(Definition::CreateTableAs(create))
}

fn create_view(view: &nodes::ViewStmt) -> Result<CreateView> {
    let check_option = match view.with_check_option {
        ViewCheckOption::LOCAL_CHECK_OPTION => Some("local"),
        ViewCheckOption::CASCADED_CHECK_OPTION => Some("cascaded"),
        _ => None,
    };
    let mut options = table::storage(view.options())?;
    let option = |word: &str| NamedOption {
        name: "check_option".to_owned(),
        value: OptionValue::Text(word.to_owned()),
    };
    options.extend(check_option.map(option));
    let persistence = persistence(view.view());
    if persistence == Persistence::Unlogged {
        bail!(
            SYNTAX_ERROR,
            "views cannot be unlogged because they do not have storage"
        );
    }
    Ok(CreateView {
        name: relation(view.view())?,
        temporary: persistence == Persistence::Temporary,
        or_replace: view.replace,
        columns: words(view.aliases())?,
        query: *Depth::TOP.query_node(view.query())?,
        options,
    })
}

fn create_schema(create: &nodes::CreateSchemaStmt) -> Result<Definition> {
    refuse_if(
        !create.schema_elts().is_empty(),
        "creating objects within CREATE SCHEMA",
    )?;
    Ok(Definition::CreateSchema {
        name: optional_text(create.schemaname()),
        owner: create
            .authrole()
            .map(|owner| role(Some(owner)))
            .transpose()?,
        if_not_exists: create.if_not_exists,
    })
}

fn alter_enum(alter: &nodes::AlterEnumStmt) -> Result<Definition> {
    let action = match alter.old_val() {
        Some(from) => EnumAction::Rename {
            from: from.to_owned(),
            to: text(alter.new_val()),
        },
        None => EnumAction::Add {
            label: text(alter.new_val()),
            neighbour: optional_text(alter.new_val_neighbor()),
            after: alter.new_val_is_after,
            if_not_exists: alter.skip_if_new_val_exists,
        },
    };
    Ok(Definition::AlterEnum {
        name: name_from_parts(typed_words(alter.type_name()), -1)?,
        action,
    })
}

fn create_domain(create: &nodes::CreateDomainStmt) -> Result<CreateDomain> {
    use ConstrType::*;
    let allowed = [CONSTR_NULL, CONSTR_NOTNULL, CONSTR_DEFAULT, CONSTR_CHECK];
    if create
        .constraints()
        .iter()
        .any(|clause| !allowed.contains(&clause.contype))
    {
        bail!(
            SYNTAX_ERROR,
            "only NULL, NOT NULL, DEFAULT and CHECK are possible for domains"
        );
    }
    let name = name_from_parts(typed_words(create.domainname()), -1)?;
    let ColumnDefinition {
        type_name,
        collation,
        not_null,
        default,
        constraints,
        ..
    } = table::column(
        name.name.clone(),
        create.type_name(),
        create.coll_clause(),
        create.constraints(),
    )?;
    Ok(CreateDomain {
        name,
        type_name,
        collation,
        not_null: not_null == Some(true),
        default,
        constraints,
    })
}

fn domain_action(alter: &nodes::AlterDomainStmt) -> Result<DomainAction> {
    Ok(match letter(alter.subtype) {
        'T' => DomainAction::SetDefault(optional_expression(alter.def())?),
        'N' => DomainAction::SetNotNull(false),
        'O' => DomainAction::SetNotNull(true),
        'C' => DomainAction::AddConstraint(Box::new(table::constraint(
            expect_node!(Constraint, alter.def()),
            None,
        )?)),
        'X' => DomainAction::DropConstraint {
            name: text(alter.name()),
            if_exists: alter.missing_ok,
        },
        'V' => DomainAction::ValidateConstraint(text(alter.name())),
        _ => return Err(unexpected()),
    })
}

fn create_collation(define: &nodes::DefineStmt) -> Result<Definition> {
    let options = Vec::from_iter(define.definition());
    let pair = |option: &&nodes::DefElem| {
        let value = match option.arg() {
            Node::None => "true".to_owned(),
            value => simple_value(value)?,
        };
        Ok((option_name(option).to_owned(), value))
    };
    let source = match &options[..] {
        [only] if option_name(only) == "from" => CollationSource::Copy(object_name(only.arg())?),
        all => CollationSource::Options(all.iter().map(pair).collect::<Result<_>>()?),
    };
    Ok(Definition::CreateCollation {
        name: name_from_parts(typed_words(define.defnames()), -1)?,
        if_not_exists: define.if_not_exists,
        source,
    })
}

fn create_extension(create: &nodes::CreateExtensionStmt) -> Result<Definition> {
    let mut schema = None;
    for option in create.options() {
        match option_name(option) {
            "schema" => set_once(&mut schema, simple_value(option.arg())?, option)?,
            // No extension that Siding has depends on another.
            "cascade" => {}
            _ => return Err(Error::unsupported("choosing an extension's version")),
        }
    }
    Ok(Definition::CreateExtension {
        name: text(create.extname()),
        if_not_exists: create.if_not_exists,
        schema,
    })
}

pub(super) fn relation_kind(kind: ObjectType::Type) -> Option<RelationKind> {
    match kind {
        ObjectType::OBJECT_TABLE => Some(RelationKind::Table),
        ObjectType::OBJECT_VIEW => Some(RelationKind::View),
        ObjectType::OBJECT_MATVIEW => Some(RelationKind::MaterializedView),
        ObjectType::OBJECT_INDEX => Some(RelationKind::Index),
        ObjectType::OBJECT_SEQUENCE => Some(RelationKind::Sequence),
        _ => None,
    }
}

/// Each statement has its own way to hold an object's name.
fn object_name(node: Node) -> Result<Name> {
    match node {
        Node::RangeVar(name) => relation(Some(name)),
        Node::TypeName(name) => {
            let name = type_name(Some(name))?;
            refuse_if(name.array, "naming an array type here")?;
            Ok(name.name)
        }
        parts => name(list(parts)?),
    }
}

pub(super) fn object(kind: ObjectType::Type, node: Node) -> Result<Object> {
    use ObjectType::*;
    if let Some(kind) = relation_kind(kind) {
        return Ok(Object::Relation(kind, object_name(node)?));
    }
    let member = || member_name(list(node)?);
    Ok(match kind {
        OBJECT_COLUMN => member().map(|(table, name)| Object::Column { table, name })?,
        OBJECT_TABCONSTRAINT => member().map(|(table, name)| Object::Constraint { table, name })?,
        OBJECT_TRIGGER => member().map(|(table, name)| Object::Trigger { table, name })?,
        OBJECT_POLICY => member().map(|(table, name)| Object::Policy { table, name })?,
        OBJECT_DOMCONSTRAINT => {
            let pair = list(node)?;
            let domain = object_name(required(pair.first())?)?;
            Object::DomainConstraint {
                domain,
                name: word(required(pair.get(1))?)?,
            }
        }
        OBJECT_SCHEMA => Object::Schema(word(node)?),
        OBJECT_TYPE => Object::Type(object_name(node)?),
        OBJECT_DOMAIN => Object::Domain(object_name(node)?),
        OBJECT_FUNCTION | OBJECT_PROCEDURE | OBJECT_ROUTINE | OBJECT_AGGREGATE => Object::Function(
            function::signature(kind, expect_node!(ObjectWithArgs, node))?,
        ),
        OBJECT_COLLATION => Object::Collation(object_name(node)?),
        OBJECT_EXTENSION => Object::Extension(word(node)?),
        OBJECT_DATABASE => Object::Database(word(node)?),
        OBJECT_ROLE => Object::Role(word(node)?),
        _ => return Err(Error::unsupported("this kind of object")),
    })
}

fn renamed(rename: &nodes::RenameStmt) -> Result<Object> {
    use ObjectType::*;
    let name = text(rename.subname());
    Ok(match rename.rename_type {
        OBJECT_COLUMN => Object::Column {
            table: relation(rename.relation())?,
            name,
        },
        OBJECT_TABCONSTRAINT => Object::Constraint {
            table: relation(rename.relation())?,
            name,
        },
        OBJECT_TRIGGER => Object::Trigger {
            table: relation(rename.relation())?,
            name,
        },
        OBJECT_POLICY => Object::Policy {
            table: relation(rename.relation())?,
            name,
        },
        OBJECT_DOMCONSTRAINT => Object::DomainConstraint {
            domain: object_name(rename.object())?,
            name,
        },
        OBJECT_SCHEMA => Object::Schema(name),
        OBJECT_DATABASE => Object::Database(name),
        OBJECT_ROLE => Object::Role(name),
        kind => object(
            kind,
            rename.relation().map_or(rename.object(), Node::RangeVar),
        )?,
    })
}
