//! The SQL that would create an index, a constraint, a trigger or a function: what `pg_dump` writes and `\d` shows.

use siding_syntax::Brackets;
use siding_tables::catalog::{
    Constraint, ConstraintKind, Deferral, Definition, Domain, DomainCheck, Events, Expression,
    ForeignKey, Index, IndexKey, KeySource, Parameter, ParameterMode, ReferentialAction, Routine,
    Timing, Trigger, UserType,
};
use siding_tables::{Oid, Table};
use siding_values::{ExprKind, Volatility, quote_identifier, quote_literal};

use super::Reader;
use super::routines::ListedRoutine;

/// Builds a definition from the parts that apply.
#[derive(Default)]
struct Text(String);

impl Text {
    fn add(&mut self, part: impl AsRef<str>) -> &mut Self {
        self.0.push_str(part.as_ref());
        self
    }

    fn add_if(&mut self, condition: bool, part: impl AsRef<str>) -> &mut Self {
        if condition { self.add(part) } else { self }
    }

    /// A list in brackets after its keywords, or nothing if it is empty.
    fn add_list(&mut self, keywords: &str, list: &str) -> &mut Self {
        self.add_if(!list.is_empty(), format!("{keywords}({list})"))
    }

    fn add_deferral(&mut self, deferral: Deferral) -> &mut Self {
        self.add_if(deferral != Deferral::NotDeferrable, " DEFERRABLE")
            .add_if(
                deferral == Deferral::InitiallyDeferred,
                " INITIALLY DEFERRED",
            )
    }
}

fn commas(parts: impl IntoIterator<Item = String>) -> String {
    parts.into_iter().collect::<Vec<_>>().join(", ")
}

fn column_names<'a>(table: &Table, positions: impl IntoIterator<Item = &'a usize>) -> String {
    commas(
        positions
            .into_iter()
            .map(|position| quote_identifier(&table.columns[*position].name)),
    )
}

/// The words for a foreign key's action.
pub fn action_name(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "NO ACTION",
        ReferentialAction::Restrict => "RESTRICT",
        ReferentialAction::Cascade => "CASCADE",
        ReferentialAction::SetNull => "SET NULL",
        ReferentialAction::SetDefault => "SET DEFAULT",
    }
}

pub fn timing_name(timing: Timing) -> &'static str {
    match timing {
        Timing::Before => "BEFORE",
        Timing::After => "AFTER",
        Timing::InsteadOf => "INSTEAD OF",
    }
}

pub fn event_names(events: Events) -> impl Iterator<Item = &'static str> {
    let all = [
        (events.insert, "INSERT"),
        (events.delete, "DELETE"),
        (events.update, "UPDATE"),
        (events.truncate, "TRUNCATE"),
    ];
    all.into_iter()
        .filter_map(|(fires, name)| fires.then_some(name))
}

impl Reader<'_> {
    /// Only the pretty form of a definition trusts the search path.
    pub(super) fn table_name(&self, oid: Oid, brackets: Brackets) -> Option<String> {
        let name = match brackets {
            Brackets::Needed => self.relation_name(oid)?,
            Brackets::All => self
                .relation(oid)
                .map(|relation| self.qualified(relation.schema, relation.name))?,
        };
        Some(name.to_string())
    }

    pub(super) fn index_definition(&self, index: &Index, brackets: Brackets) -> Option<String> {
        let table = self.catalog.table(index.table)?;
        let key = |it: &Expression| self.key_expression(table, it, brackets);
        let predicate =
            |it: &Expression| self.deparse(&self.runner.as_declared(table, it), table, brackets);
        self.index_statement(index, brackets, key, predicate)
    }

    pub(super) fn index_statement(
        &self,
        index: &Index,
        brackets: Brackets,
        write_key: impl Fn(&Expression) -> String,
        write_predicate: impl Fn(&Expression) -> String,
    ) -> Option<String> {
        let table = self.catalog.table(index.table)?;
        let trigram_schema = crate::extensions::of_function(&self.catalog, "show_trgm")
            .filter(|it| !self.runner.search_path().contains(&it.schema))
            .and_then(|it| self.schema_name(it.schema))
            .map_or_else(String::new, |name| quote_identifier(name) + ".");
        let keys = index.keys.iter().map(|key| match &key.source {
            KeySource::Column(position) => {
                column_names(table, [position]) + &key_options(key, &trigram_schema)
            }
            KeySource::Expression(expression, _) => {
                write_key(expression) + &key_options(key, &trigram_schema)
            }
        });
        let mut text = Text::default();
        text.add(if index.unique {
            "CREATE UNIQUE INDEX "
        } else {
            "CREATE INDEX "
        })
        .add(format!(
            "{} ON {}",
            quote_identifier(&index.name),
            self.table_name(table.oid, brackets)?
        ))
        .add(format!(" USING {} ({})", index.method, commas(keys)))
        .add_list(" INCLUDE ", &column_names(table, &index.include))
        .add_if(index.nulls_not_distinct, " NULLS NOT DISTINCT")
        .add_list(" WITH ", &index_options(index));
        if let Some(predicate) = &index.predicate {
            text.add(" WHERE ").add(write_predicate(predicate));
        }
        Some(text.0)
    }

    /// One column of an index, counted from 0, without its order. Empty if there is no such column.
    pub(super) fn index_column(
        &self,
        index: &Index,
        number: usize,
        brackets: Brackets,
    ) -> Option<String> {
        let table = self.catalog.table(index.table)?;
        Some(match index.keys.get(number) {
            Some(key) => self.index_key(table, key, brackets),
            None => column_names(table, index.include.get(number - index.keys.len())),
        })
    }

    fn index_key(&self, table: &Table, key: &IndexKey, brackets: Brackets) -> String {
        match &key.source {
            KeySource::Column(position) => column_names(table, [position]),
            KeySource::Expression(expression, _) => {
                self.key_expression(table, expression, brackets)
            }
        }
    }

    fn key_expression(&self, table: &Table, expression: &Expression, brackets: Brackets) -> String {
        let declared = self.runner.as_declared(table, expression);
        let sql = self.deparse_key(&declared, table, brackets);
        let is_call = match &declared.kind {
            ExprKind::Call { function, .. } => !function.is_operator(),
            kind => matches!(
                kind,
                ExprKind::Coalesce(_)
                    | ExprKind::NullIf { .. }
                    | ExprKind::Greatest(_)
                    | ExprKind::Least(_)
            ),
        };
        if is_call { sql } else { format!("({sql})") }
    }

    pub(super) fn domains(&self) -> impl Iterator<Item = &Domain> {
        self.catalog.types().filter_map(|ty| {
            if let UserType::Domain(domain) = ty {
                Some(&**domain)
            } else {
                None
            }
        })
    }

    pub(super) fn domain_check(&self, oid: Oid) -> Option<&DomainCheck> {
        self.domains()
            .flat_map(|domain| &domain.checks)
            .find(|check| check.oid == oid)
    }

    /// The definition of a constraint on a table or on a domain.
    pub(super) fn constraint_definition(&self, oid: Oid, brackets: Brackets) -> Option<String> {
        if let Some(Definition::Constraint(constraint)) = self.catalog.definition(oid) {
            return self.table_constraint(&constraint, brackets);
        }
        let check = self.domain_check(oid)?;
        let condition = self.deparse_for_domain(&check.condition.bound, brackets);
        Some(format!(
            "CHECK ({condition}){}",
            if check.validated { "" } else { " NOT VALID" }
        ))
    }

    fn table_constraint(&self, constraint: &Constraint, brackets: Brackets) -> Option<String> {
        let table = self.catalog.table(constraint.table)?;
        let mut text = Text::default();
        match &constraint.kind {
            ConstraintKind::PrimaryKey { index } | ConstraintKind::Unique { index } => {
                let index = table.index(*index)?;
                let keys: Vec<_> = index.keys.iter().filter_map(IndexKey::position).collect();
                text.add(
                    if matches!(constraint.kind, ConstraintKind::Unique { .. }) {
                        "UNIQUE"
                    } else {
                        "PRIMARY KEY"
                    },
                )
                .add_if(index.nulls_not_distinct, " NULLS NOT DISTINCT")
                .add_list(" ", &column_names(table, &keys))
                .add_list(" INCLUDE ", &column_names(table, &index.include))
            }
            ConstraintKind::Exclusion { index } => {
                text.add(self.exclusion(table, table.index(*index)?, brackets))
            }
            ConstraintKind::ForeignKey(key) => text.add(self.foreign_key(table, key)?),
            ConstraintKind::Check(check) => text.add_list(
                "CHECK ",
                &self.deparse(
                    &self.runner.check_as_declared(table, check),
                    table,
                    brackets,
                ),
            ),
        };
        text.add_deferral(constraint.deferral)
            .add_if(!constraint.validated, " NOT VALID");
        Some(text.0)
    }

    fn exclusion(&self, table: &Table, index: &Index, brackets: Brackets) -> String {
        let keys = index
            .keys
            .iter()
            .zip(&index.exclusion)
            .map(|(key, operator)| {
                let symbol = match operator {
                    siding_tables::catalog::ExclusionOperator::Equal => "=",
                    siding_tables::catalog::ExclusionOperator::Overlap => "&&",
                };
                format!(
                    "{}{} WITH {symbol}",
                    self.index_key(table, key, brackets),
                    key_options(key, "")
                )
            });
        let mut text = Text::default();
        text.add(format!("EXCLUDE USING {} ({})", index.method, commas(keys)))
            .add_list(" INCLUDE ", &column_names(table, &index.include))
            .add_list(" WITH ", &index_options(index));
        if let Some(predicate) = &index.predicate {
            text.add_list(
                " WHERE ",
                &self.deparse(&self.runner.as_declared(table, predicate), table, brackets),
            );
        }
        text.0
    }

    fn foreign_key(&self, table: &Table, key: &ForeignKey) -> Option<String> {
        let mut text = Text::default();
        text.add_list("FOREIGN KEY ", &column_names(table, &key.columns))
            .add(format!(" REFERENCES {}", self.relation_name(key.parent)?))
            .add_list(
                "",
                &column_names(self.catalog.table(key.parent)?, &key.parent_columns),
            )
            .add_if(key.match_full, " MATCH FULL")
            .add_if(
                key.on_update != ReferentialAction::NoAction,
                format!(" ON UPDATE {}", action_name(key.on_update)),
            )
            .add_if(
                key.on_delete != ReferentialAction::NoAction,
                format!(" ON DELETE {}", action_name(key.on_delete)),
            )
            .add_list(" ", &column_names(table, &key.on_delete_columns));
        Some(text.0)
    }

    pub(super) fn trigger_definition(
        &self,
        trigger: &Trigger,
        brackets: Brackets,
    ) -> Option<String> {
        let columns = self
            .catalog
            .table(trigger.table)
            .map(|table| column_names(table, &trigger.columns));
        let events = event_names(trigger.events).map(|event| match &columns {
            Some(columns) if event == "UPDATE" && !columns.is_empty() => {
                format!("UPDATE OF {columns}")
            }
            _ => event.to_owned(),
        });
        let mut text = Text::default();
        text.add(if trigger.deferral.is_some() {
            "CREATE CONSTRAINT TRIGGER "
        } else {
            "CREATE TRIGGER "
        })
        .add(format!(
            "{} {} ",
            quote_identifier(&trigger.name),
            timing_name(trigger.timing)
        ))
        .add(events.collect::<Vec<_>>().join(" OR "))
        .add(format!(" ON {}", self.table_name(trigger.table, brackets)?))
        .add(match trigger.deferral {
            None => "",
            Some(Deferral::NotDeferrable) => " NOT DEFERRABLE INITIALLY IMMEDIATE",
            Some(Deferral::InitiallyImmediate) => " DEFERRABLE INITIALLY IMMEDIATE",
            Some(Deferral::InitiallyDeferred) => " DEFERRABLE INITIALLY DEFERRED",
        })
        .add_if(
            trigger.old_table.is_some() || trigger.new_table.is_some(),
            " REFERENCING",
        );
        for (which, name) in [("OLD", &trigger.old_table), ("NEW", &trigger.new_table)] {
            text.add(name.as_ref().map_or_else(String::new, |name| {
                format!(" {which} TABLE AS {}", quote_identifier(name))
            }));
        }
        text.add(if trigger.for_each_row {
            " FOR EACH ROW"
        } else {
            " FOR EACH STATEMENT"
        })
        .add_list(
            " WHEN ",
            &self
                .trigger_condition(trigger, brackets)
                .unwrap_or_default(),
        )
        .add(format!(" {}", self.trigger_action(trigger)?));
        Some(text.0)
    }

    pub(super) fn trigger_condition(
        &self,
        trigger: &Trigger,
        brackets: Brackets,
    ) -> Option<String> {
        let row_type = siding_query::row_type(&self.catalog, trigger.table)?;
        Some(self.deparse_condition(trigger.condition.as_ref()?, &row_type, brackets))
    }

    pub(super) fn trigger_action(&self, trigger: &Trigger) -> Option<String> {
        let arguments = commas(
            trigger
                .arguments
                .iter()
                .map(|argument| format!("'{}'", argument.replace('\'', "''"))),
        );
        Some(format!(
            "EXECUTE FUNCTION {}({arguments})",
            match crate::procedural::search_trigger::name_of(trigger.function) {
                Some(name) => name.to_owned(),
                None => self
                    .routine_name(&self.routine(trigger.function)?)
                    .to_string(),
            }
        ))
    }

    /// A function's parameters as they are written between its brackets.
    pub(super) fn function_arguments(&self, routine: &Routine, with_defaults: bool) -> String {
        commas(
            routine
                .parameters
                .iter()
                .filter(|parameter| parameter.mode != ParameterMode::Table)
                .map(|parameter| {
                    let mode = match parameter.mode {
                        ParameterMode::In if routine.is_procedure => "IN ",
                        ParameterMode::In | ParameterMode::Table => "",
                        ParameterMode::Out => "OUT ",
                        ParameterMode::InOut => "INOUT ",
                        ParameterMode::Variadic => "VARIADIC ",
                    };
                    let default = self.parameter_default(parameter).filter(|_| with_defaults);
                    let default =
                        default.map_or_else(String::new, |default| format!(" DEFAULT {default}"));
                    format!("{mode}{}{default}", self.parameter(parameter))
                }),
        )
    }

    pub(super) fn parameter_default(&self, parameter: &Parameter) -> Option<String> {
        Some(self.deparse_default(
            parameter.default.as_ref()?,
            &parameter.data_type,
            Brackets::All,
        ))
    }

    fn parameter(&self, parameter: &Parameter) -> String {
        let name = parameter
            .name
            .as_ref()
            .map_or_else(String::new, |name| quote_identifier(name) + " ");
        name + &self.plain_type_name(&parameter.data_type)
    }

    /// What follows RETURNS. A procedure has no such clause.
    pub(super) fn function_result(&self, routine: &Routine) -> Option<String> {
        let columns = routine
            .parameters
            .iter()
            .filter(|parameter| parameter.mode == ParameterMode::Table);
        match commas(columns.map(|column| self.parameter(column))) {
            _ if routine.is_procedure => None,
            columns if !columns.is_empty() => Some(format!("TABLE({columns})")),
            _ if routine.returns_set => {
                Some(format!("SETOF {}", self.plain_type_name(&routine.returns)))
            }
            _ => Some(self.plain_type_name(&routine.returns)),
        }
    }

    pub(super) fn function_definition(&self, function: &ListedRoutine) -> String {
        let routine = &*function.routine;
        let word = if routine.is_procedure {
            "procedure"
        } else {
            "function"
        };
        let name = self.qualified(function.schema, function.name);
        let unusual = |word: &str, number: Option<f32>, usual| {
            number
                .filter(|number| *number != usual)
                .map_or_else(String::new, |number| format!(" {word} {number}"))
        };
        let (mut properties, advice) = (Text::default(), &routine.advice);
        properties
            .add_if(routine.volatility == Volatility::Immutable, " IMMUTABLE")
            .add_if(routine.volatility == Volatility::Stable, " STABLE")
            .add(advice.parallel.as_ref().map_or_else(String::new, |word| {
                format!(" PARALLEL {}", word.to_uppercase())
            }))
            .add_if(routine.strict, " STRICT")
            .add_if(routine.security_definer, " SECURITY DEFINER")
            .add_if(advice.leakproof, " LEAKPROOF")
            .add(unusual("COST", advice.cost, 100.0))
            .add(unusual("ROWS", advice.rows, 1000.0));
        let mut text = Text::default();
        text.add(format!(
            "CREATE OR REPLACE {} {name}({})\n",
            word.to_uppercase(),
            self.function_arguments(routine, true)
        ))
        .add(
            self.function_result(routine)
                .map_or_else(String::new, |result| format!(" RETURNS {result}\n")),
        )
        .add(format!(" LANGUAGE {}\n", routine.language))
        .add_if(!properties.0.is_empty(), properties.0 + "\n");
        for (name, value) in &routine.settings {
            let items = if name == "search_path" {
                value.split(',').collect()
            } else {
                vec![value.as_str()]
            };
            let items = items
                .into_iter()
                .map(|item| quote_literal(item.trim().trim_matches('"')));
            text.add(format!(
                " SET {} TO {}\n",
                quote_identifier(name),
                commas(items)
            ));
        }
        let mut tag = format!("${word}");
        while routine.body.contains(&tag) {
            tag.push('x');
        }
        text.add(
            self.bound_body(function.name, routine)
                .unwrap_or_else(|| format!("AS {tag}${}{tag}$", routine.body)),
        )
        .add("\n");
        text.0
    }
}

/// What follows a key of an index. Only what differs from the default is said.
///
/// `trigram_schema` is what must come before the name of one of `pg_trgm`'s operator classes.
fn key_options(key: &IndexKey, trigram_schema: &str) -> String {
    let mut text = Text::default();
    text.add(key.collation.as_ref().map_or_else(String::new, |name| {
        format!(" COLLATE {}", quote_identifier(name))
    }))
    .add(match key.operator_class.as_deref() {
        None | Some("tsvector_ops") => String::new(),
        Some(name) if name.ends_with("_trgm_ops") => format!(" {trigram_schema}{name}"),
        Some(name) => format!(" {}", quote_identifier(name)),
    })
    .add_if(key.descending, " DESC")
    .add_if(
        key.nulls_first != key.descending,
        if key.nulls_first {
            " NULLS FIRST"
        } else {
            " NULLS LAST"
        },
    );
    text.0
}

fn option_value(value: &str) -> String {
    if quote_identifier(value) == value {
        value.to_owned()
    } else {
        quote_literal(value)
    }
}

fn index_options(index: &Index) -> String {
    commas(
        index
            .options
            .iter()
            .map(|(name, value)| format!("{name}={}", option_value(value))),
    )
}
