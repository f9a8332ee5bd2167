//! The statements that define, alter and drop objects, and those that grant rights.

use serde::{Deserialize, Serialize};

use super::{
    AlterTable, Constraint, CreateIndex, CreateTable, CreateTableAs, DataStatement, Expr, Name,
    NamedOption, Persistence, Query, RelationKind, SequenceOptions, SetValue, TypeName,
};

/// A statement that changes the schema, a role or a privilege.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Definition {
    CreateTable(CreateTable),
    CreateTableAs(Box<CreateTableAs>),
    AlterTable(AlterTable),
    CreateIndex(CreateIndex),
    CreateView(CreateView),
    RefreshMaterializedView {
        name: Name,
        with_data: bool,
        concurrently: bool,
    },
    CreateSequence {
        name: Name,
        persistence: Persistence,
        if_not_exists: bool,
        options: SequenceOptions,
    },
    AlterSequence {
        name: Name,
        if_exists: bool,
        options: SequenceOptions,
    },
    /// With no name, the schema is named after its owner.
    CreateSchema {
        name: Option<String>,
        owner: Option<Role>,
        if_not_exists: bool,
    },
    CreateEnum {
        name: Name,
        labels: Vec<String>,
    },
    AlterEnum {
        name: Name,
        action: EnumAction,
    },
    /// `CREATE TYPE .. AS (..)`.
    CreateComposite {
        name: Name,
        fields: Vec<(String, TypeName)>,
    },
    CreateDomain(CreateDomain),
    AlterDomain {
        name: Name,
        action: DomainAction,
    },
    CreateFunction(CreateFunction),
    AlterFunction {
        function: Signature,
        options: FunctionOptions,
    },
    CreateTrigger(CreateTrigger),
    CreateAggregate(Box<CreateAggregate>),
    CreateCollation {
        name: Name,
        if_not_exists: bool,
        source: CollationSource,
    },
    CreateExtension {
        name: String,
        if_not_exists: bool,
        schema: Option<String>,
    },
    /// All the objects are of one kind.
    Drop {
        objects: Vec<Object>,
        if_exists: bool,
        cascade: bool,
        concurrently: bool,
    },
    /// `ALTER .. RENAME ..`. For a column or a constraint, `if_exists` is about its table.
    Rename {
        object: Object,
        new_name: String,
        if_exists: bool,
        /// For a column, the word after ALTER.
        within: Option<RelationKind>,
    },
    SetSchema {
        object: Object,
        schema: String,
        if_exists: bool,
    },
    /// `ALTER .. OWNER TO`, for all but relations, where it is an action of [`AlterTable`].
    SetOwner {
        object: Object,
        owner: Role,
    },
    Comment {
        object: Object,
        text: Option<String>,
    },
    SecurityLabel {
        provider: Option<String>,
        object: Object,
        label: Option<String>,
    },
    /// CREATE ROLE, or CREATE USER, which arrives with `login` set unless it said otherwise.
    CreateRole {
        name: String,
        options: RoleOptions,
    },
    AlterRole {
        role: Role,
        options: RoleOptions,
    },
    /// `ALTER DATABASE .. SET`, or with a role `ALTER ROLE .. SET`. With no setting, it is `RESET ALL`.
    SetDefault {
        database: Option<String>,
        role: Option<Role>,
        setting: Option<(String, SetValue)>,
    },
    DropRole {
        roles: Vec<Role>,
        if_exists: bool,
    },
    Grant(Grant),
    /// `GRANT role TO ..`, or `REVOKE role FROM ..`.
    GrantRole {
        roles: Vec<String>,
        members: Vec<Role>,
        revoke: bool,
        admin_option: bool,
    },
    /// `REASSIGN OWNED`.
    ReassignOwned {
        roles: Vec<Role>,
        heir: Role,
    },
    DropOwned {
        roles: Vec<Role>,
        cascade: bool,
    },
    CreatePolicy {
        policy: Box<PolicyClauses>,
        command: PolicyCommand,
        is_permissive: bool,
    },
    AlterPolicy(Box<PolicyClauses>),
}

/// What CREATE POLICY and ALTER POLICY have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyClauses {
    pub name: String,
    pub table: Name,
    /// Empty if ALTER POLICY leaves them.
    pub roles: Vec<Role>,
    pub using: Option<Expr>,
    pub check: Option<Expr>,
}

/// What a policy is for. The catalog stores this, so the order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyCommand {
    All,
    Select,
    Insert,
    Update,
    Delete,
}

/// An object, as DROP, COMMENT, RENAME and GRANT name it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Object {
    Relation(RelationKind, Name),
    Column { table: Name, name: String },
    Constraint { table: Name, name: String },
    Trigger { table: Name, name: String },
    Policy { table: Name, name: String },
    DomainConstraint { domain: Name, name: String },
    Schema(String),
    Type(Name),
    Domain(Name),
    Function(Signature),
    Extension(String),
    Collation(Name),
    Database(String),
    Role(String),
}

/// A role, by name or by keyword.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Named(String),
    /// CURRENT_USER or CURRENT_ROLE.
    Current,
    Session,
    Public,
}

/// CREATE VIEW. A recursive view arrives as a view of a recursive query.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateView {
    pub name: Name,
    pub temporary: bool,
    pub or_replace: bool,
    pub columns: Vec<String>,
    pub query: Query,
    /// `WITH CHECK OPTION` arrives as the option `check_option`.
    pub options: Vec<NamedOption>,
}

/// What ALTER TYPE does to an enum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EnumAction {
    /// With no neighbour, the label goes last.
    Add {
        label: String,
        neighbour: Option<String>,
        after: bool,
        if_not_exists: bool,
    },
    Rename {
        from: String,
        to: String,
    },
}

/// CREATE DOMAIN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateDomain {
    pub name: Name,
    pub type_name: TypeName,
    pub collation: Option<Name>,
    pub not_null: bool,
    pub default: Option<Expr>,
    /// Checks only, in which the value is the column `value`.
    pub constraints: Vec<Constraint>,
}

/// What ALTER DOMAIN does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DomainAction {
    SetDefault(Option<Expr>),
    SetNotNull(bool),
    AddConstraint(Box<Constraint>),
    DropConstraint { name: String, if_exists: bool },
    ValidateConstraint(String),
}

/// The word that names a kind of routine. `ROUTINE` is either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoutineKind {
    Function,
    Procedure,
    Routine,
    Aggregate,
}

/// An existing function or procedure.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signature {
    pub kind: RoutineKind,
    pub name: Name,
    /// The types of the inputs, or `None` when there were no brackets.
    pub arguments: Option<Vec<TypeName>>,
}

/// CREATE FUNCTION or CREATE PROCEDURE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateFunction {
    pub name: Name,
    pub procedure: bool,
    pub or_replace: bool,
    pub parameters: Vec<FunctionParameter>,
    /// With `RETURNS TABLE`, the one column's type or `record`.
    pub returns: Option<SignatureType>,
    pub returns_set: bool,
    pub language: Option<String>,
    pub body: FunctionBody,
    pub options: FunctionOptions,
}

/// What a function runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FunctionBody {
    /// `AS '..'`.
    Text(String),
    /// `RETURN expression`.
    Return(Box<Expr>),
    /// `BEGIN ATOMIC .. END`, in which `RETURN x` arrives as `SELECT x`.
    Atomic(Vec<DataStatement>),
}

/// A parameter of a function, or a column of its `RETURNS TABLE`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FunctionParameter {
    pub name: Option<String>,
    pub mode: ParameterMode,
    pub type_name: SignatureType,
    pub default: Option<Expr>,
}

/// The type of a parameter or a result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SignatureType {
    Named(TypeName),
    /// `relation.column%TYPE`.
    LikeColumn(Name, String),
}

/// Which way a parameter goes. The catalog stores this, so the order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParameterMode {
    In,
    Out,
    InOut,
    Variadic,
    Table,
}

/// The options that were named for a function.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionOptions {
    pub volatility: Option<Volatility>,
    pub strict: Option<bool>,
    pub security_definer: Option<bool>,
    pub leakproof: Option<bool>,
    /// `safe`, `restricted` or `unsafe`.
    pub parallel: Option<String>,
    pub cost: Option<f32>,
    pub rows: Option<f32>,
    /// `SET name = value`; RESET is [`SetValue::Default`].
    pub settings: Vec<(String, SetValue)>,
}

/// How far a function's result depends on its arguments alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

/// CREATE TRIGGER.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateTrigger {
    pub name: String,
    pub table: Name,
    pub or_replace: bool,
    pub timing: Timing,
    pub on_insert: bool,
    pub on_update: bool,
    pub on_delete: bool,
    pub on_truncate: bool,
    /// `UPDATE OF columns`.
    pub update_columns: Vec<String>,
    pub for_each_row: bool,
    pub condition: Option<Expr>,
    pub function: Name,
    pub arguments: Vec<String>,
    /// `REFERENCING OLD TABLE AS ..`.
    pub old_table: Option<String>,
    pub new_table: Option<String>,
    /// For a constraint trigger: whether it is deferrable, and whether it is initially deferred.
    pub constraint: Option<(bool, bool)>,
}

/// When a trigger fires. The catalog stores this, so the order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing {
    Before,
    After,
    InsteadOf,
}

/// The options that were named for a role.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoleOptions {
    /// `Some(None)` is `PASSWORD NULL`.
    pub password: Option<Option<String>>,
    pub login: Option<bool>,
    pub superuser: Option<bool>,
    pub create_database: Option<bool>,
    pub create_role: Option<bool>,
    pub inherit: Option<bool>,
    pub replication: Option<bool>,
    pub bypass_row_security: Option<bool>,
    pub connection_limit: Option<i32>,
    pub valid_until: Option<String>,
    /// `IN ROLE`.
    pub groups: Vec<Role>,
    /// `ROLE`, and `ADMIN`.
    pub members: Vec<Role>,
    pub admins: Vec<Role>,
}

/// GRANT or REVOKE of privileges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub revoke: bool,
    /// Each with its columns. Empty for `ALL`.
    pub privileges: Vec<(String, Vec<String>)>,
    pub target: GrantTarget,
    pub grantees: Vec<Role>,
    pub grant_option: bool,
    /// `GRANTED BY`.
    pub grantor: Option<Role>,
    pub cascade: bool,
}

/// What privileges are granted on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GrantTarget {
    Objects(Vec<Object>),
    AllTablesIn(Vec<String>),
    AllSequencesIn(Vec<String>),
    AllRoutinesIn(RoutineKind, Vec<String>),
    /// `ALTER DEFAULT PRIVILEGES`.
    Future {
        roles: Vec<Role>,
        schemas: Vec<String>,
        kind: FutureKind,
    },
}

/// What default privileges are for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FutureKind {
    Tables,
    Sequences,
    Functions,
    Types,
    Schemas,
}

/// What `CREATE COLLATION` makes one from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CollationSource {
    Copy(Name),
    /// Names and values.
    Options(Vec<(String, String)>),
}

/// CREATE AGGREGATE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateAggregate {
    pub name: Name,
    pub or_replace: bool,
    pub parameters: Vec<FunctionParameter>,
    pub state: TypeName,
    pub initial: Option<String>,
    pub step: Name,
    pub finish: Option<Name>,
    pub options: FunctionOptions,
}
