//! The views of `information_schema`: the same facts as in `pg_catalog`, in the SQL standard's terms.

mod constraints;
mod privileges;

use siding_syntax::Brackets;
use siding_tables::Oid;
use siding_tables::catalog::{Column, Definition, ParameterMode, Trigger, array_type_oid};
use siding_values::{Type, Volatility, oid};

use super::Reader;
use super::declaration::{Rows, row, set};
use super::definitions::{event_names, timing_name};
use super::pg_objects::COLLATIONS;
use super::relations::Listed;
use super::routines::ListedRoutine;
use crate::extensions::is_extension_type;
use crate::names::CATALOG_SCHEMA;

fn yes_or_no(condition: bool) -> &'static str {
    if condition { "YES" } else { "NO" }
}

impl Reader<'_> {
    /// Fills the view with this name. Any other relation is left with no rows.
    pub(super) fn information_schema(&self, name: &str, rows: &mut Rows) {
        match name {
            "character_sets" => {
                row!(rows, character_set_name: "UTF8", character_repertoire: "UCS", form_of_use: "UTF8")
            }
            "check_constraints" => self.check_constraints(rows),
            "collations" => self.collations(rows),
            "columns" => self.columns(rows),
            "constraint_column_usage" | "constraint_table_usage" => {
                self.constraint_usage(rows, name.contains("column"))
            }
            "domain_constraints" => self.domain_constraints(rows),
            "domains" => self.standard_domains(rows),
            "applicable_roles" => self.applicable_roles(rows),
            "column_privileges" => self.column_privileges(rows, true),
            "role_column_grants" => self.column_privileges(rows, false),
            "enabled_roles" => self.enabled_roles(rows),
            "information_schema_catalog_name" => row!(rows, catalog_name: self.database_name()),
            "key_column_usage" => self.key_column_usage(rows),
            "parameters" => self
                .routines()
                .for_each(|routine| self.parameters(rows, &routine)),
            "referential_constraints" => self.referential_constraints(rows),
            "role_table_grants" => self.table_privileges(rows, false),
            "table_privileges" => self.table_privileges(rows, true),
            "routines" => self
                .routines()
                .for_each(|routine| self.standard_routine(rows, &routine)),
            "schemata" => self.schemata(rows),
            "sequences" => self.sequences(rows),
            "table_constraints" => self.table_constraints(rows),
            "tables" => self.tables(rows),
            "triggers" => self.standard_triggers(rows),
            "view_column_usage" | "view_table_usage" => {
                self.view_usage(rows, name.contains("column"))
            }
            "views" => self.views(rows),
            _ => {}
        }
    }

    /// Sets the three columns by which the standard names an object: `table_catalog`, `table_schema`, `table_name`.
    fn name(&self, rows: &mut Rows, prefix: &str, schema: Oid, name: &str) {
        rows.offer(&format!("{prefix}_catalog"), self.database_name());
        rows.offer(&format!("{prefix}_schema"), self.schema_name(schema));
        rows.offer(&format!("{prefix}_name"), name);
    }

    /// Adds a row about an object.
    fn start(&self, rows: &mut Rows, prefix: &str, schema: Oid, name: &str) {
        rows.start();
        self.name(rows, prefix, schema, name);
    }

    /// Sets `data_type`, and the columns that start with `prefix` to the type's own name.
    fn name_type(&self, rows: &mut Rows, prefix: &str, ty: &Type) {
        let is_own = ty.definition().is_some() || is_extension_type(ty);
        let element = ty
            .is_array()
            .then(|| ty.oid() - array_type_oid(0))
            .filter(|_| is_own);
        match self.user_type_name(element.unwrap_or(ty.oid())) {
            Some((schema, name)) => self.name(
                rows,
                prefix,
                schema,
                &format!("{}{name}", element.map_or("", |_| "_")),
            ),
            None => self.name(rows, prefix, CATALOG_SCHEMA, &ty.name()),
        }
        let data_type = match (ty.is_array(), is_own) {
            (true, _) => "ARRAY".to_owned(),
            (false, true) => "USER-DEFINED".to_owned(),
            (false, false) => ty.to_string(),
        };
        set!(rows, data_type: data_type);
    }

    fn tables_and_views(&self) -> impl Iterator<Item = Listed<'_>> {
        self.relations()
            .filter(|relation| matches!(relation.kind, 'r' | 'v'))
    }

    fn schemata(&self, rows: &mut Rows) {
        let authority = self.runner.authority();
        for (oid, name) in self.schemas() {
            if authority.may_use_schema(oid, &self.catalog) || authority.owns(oid) {
                row!(rows, catalog_name: self.database_name(), schema_name: name, schema_owner: self.owner_name(oid));
            }
        }
    }

    fn collations(&self, rows: &mut Rows) {
        for (_, name) in COLLATIONS {
            self.start(rows, "collation", CATALOG_SCHEMA, name);
            set!(rows, pad_attribute: "NO PAD");
        }
    }

    fn tables(&self, rows: &mut Rows) {
        for relation in self.tables_and_views() {
            let columns = std::iter::once(&relation).flat_map(|it| self.attributes(it));
            if !self.has_any_privilege(&relation, columns.map(|it| it.place())) {
                continue;
            }
            self.start(rows, "table", relation.schema, relation.name);
            let kind = if relation.kind == 'v' {
                "VIEW"
            } else {
                "BASE TABLE"
            };
            set!(rows,
                table_type: if relation.is_temporary() { "LOCAL TEMPORARY" } else { kind },
                is_insertable_into: yes_or_no(self.is_updatable(&relation, None)),
            );
        }
    }

    fn columns(&self, rows: &mut Rows) {
        for relation in self.tables_and_views() {
            for attribute in self.attributes(&relation) {
                if !self.has_any_privilege(&relation, [attribute.place()].into_iter()) {
                    continue;
                }
                self.start(rows, "table", relation.schema, relation.name);
                set!(rows,
                    column_name: &attribute.name, ordinal_position: attribute.number, is_identity: "NO",
                    dtd_identifier: attribute.number.to_string(), identity_cycle: "NO", is_generated: "NEVER",
                    is_updatable: yes_or_no(self.is_updatable(&relation, Some(&attribute.name))),
                );
                let domain = attribute.ty.as_domain();
                if let Some((schema, name)) =
                    domain.and_then(|_| self.user_type_name(attribute.ty.oid()))
                {
                    self.name(rows, "domain", schema, name);
                }
                let not_null = attribute.column.is_some_and(|column| column.not_null);
                set!(rows, is_nullable: yes_or_no(!not_null && domain.is_none_or(|domain| !domain.not_null)));
                let ty = domain.map_or(&attribute.ty, |domain| &domain.base);
                self.name_type(rows, "udt", ty);
                measure_type(rows, ty);
                attribute
                    .column
                    .iter()
                    .for_each(|column| self.table_column(rows, column));
            }
        }
    }

    fn table_column(&self, rows: &mut Rows, column: &Column) {
        let expression = self.column_expression(column, Brackets::All);
        match column.generated {
            Some(_) => set!(rows, is_generated: "ALWAYS", generation_expression: expression),
            None => set!(rows, column_default: expression),
        }
        if let Some(collation) = column.collation.as_ref().filter(|name| *name != "default") {
            self.name(rows, "collation", CATALOG_SCHEMA, collation);
        }
        if let Some(oid) = column.data_type.collation().map(|it| it.oid)
            && let Some(name) = self.collation_name(oid)
        {
            let own = self.catalog.collations().find(|it| it.oid == oid);
            self.name(
                rows,
                "collation",
                own.map_or(CATALOG_SCHEMA, |it| it.schema),
                &name.name,
            );
        }
        if let Some(identity) = column.identity
            && let Some(sequence) = self.catalog.sequence(identity.sequence)
        {
            set!(rows,
                is_identity: "YES", identity_generation: if identity.always { "ALWAYS" } else { "BY DEFAULT" },
                identity_start: sequence.start.to_string(), identity_increment: sequence.increment.to_string(),
                identity_maximum: sequence.maximum.to_string(), identity_minimum: sequence.minimum.to_string(),
                identity_cycle: yes_or_no(sequence.cycle),
            );
        }
    }

    fn views(&self, rows: &mut Rows) {
        for view in self.catalog.views() {
            let triggers = self
                .catalog
                .triggers(view.oid)
                .iter()
                .filter(|trigger| trigger.for_each_row);
            let has = |event| {
                yes_or_no(
                    triggers
                        .clone()
                        .any(|found| event_names(found.events).any(|name| name == event)),
                )
            };
            let updatable = yes_or_no(
                self.relation(view.oid)
                    .is_some_and(|view| self.is_updatable(&view, None)),
            );
            let check = view.options.iter().find(|(name, _)| name == "check_option");
            self.start(rows, "table", view.schema, &view.name);
            set!(rows,
                view_definition: self.view_definition(view.oid, Brackets::All), is_updatable: updatable,
                is_insertable_into: updatable, check_option: check.map_or("NONE".into(), |(_, how)| how.to_uppercase()),
                is_trigger_updatable: has("UPDATE"), is_trigger_deletable: has("DELETE"),
                is_trigger_insertable_into: has("INSERT"),
            );
        }
    }

    fn view_usage(&self, rows: &mut Rows, of_columns: bool) {
        for view in self.catalog.views() {
            for used in &view.query.depends_on {
                let (relation, column) = match self.catalog.definition(*used) {
                    Some(Definition::Column(column)) if of_columns => {
                        (column.table, Some(column.name))
                    }
                    Some(Definition::Table(_) | Definition::View(_)) if !of_columns => {
                        (*used, None)
                    }
                    _ => continue,
                };
                let Some(relation) = self.relation(relation) else {
                    continue;
                };
                self.start(rows, "view", view.schema, &view.name);
                self.name(rows, "table", relation.schema, relation.name);
                rows.offer("column_name", column);
            }
        }
    }

    fn sequences(&self, rows: &mut Rows) {
        let columns = self.catalog.tables().flat_map(|table| &table.columns);
        let identities: Vec<Oid> = columns
            .filter_map(|column| Some(column.identity?.sequence))
            .collect();
        for sequence in self
            .catalog
            .sequences()
            .filter(|sequence| !identities.contains(&sequence.oid))
        {
            self.start(rows, "sequence", sequence.schema, &sequence.name);
            measure_type(rows, &sequence.data_type);
            set!(rows,
                data_type: sequence.data_type.to_string(), start_value: sequence.start.to_string(),
                minimum_value: sequence.minimum.to_string(), maximum_value: sequence.maximum.to_string(),
                increment: sequence.increment.to_string(), cycle_option: yes_or_no(sequence.cycle),
            );
        }
    }

    fn standard_domains(&self, rows: &mut Rows) {
        for domain in self.domains() {
            self.start(rows, "domain", domain.schema, &domain.name);
            self.name_type(rows, "udt", &domain.base);
            measure_type(rows, &domain.base);
            domain
                .collation
                .iter()
                .for_each(|name| self.name(rows, "collation", CATALOG_SCHEMA, name));
            let default = domain
                .default
                .as_ref()
                .map(|default| self.deparse_for_domain(&default.bound, Brackets::All));
            set!(rows, domain_default: default, dtd_identifier: "1");
        }
    }

    fn start_specific(&self, rows: &mut Rows, function: &ListedRoutine) {
        self.start(
            rows,
            "specific",
            function.schema,
            &format!("{}_{}", function.name, function.oid),
        );
    }

    fn standard_routine(&self, rows: &mut Rows, function: &ListedRoutine) {
        let routine = &*function.routine;
        self.start_specific(rows, function);
        self.name(rows, "routine", function.schema, function.name);
        set!(rows,
            routine_body: if routine.language == "sql" { "SQL" } else { "EXTERNAL" }, routine_definition: &routine.body,
            external_language: routine.language.to_uppercase(), as_locator: "NO",
            is_deterministic: yes_or_no(routine.volatility == Volatility::Immutable),
            security_type: if routine.security_definer { "DEFINER" } else { "INVOKER" },
        );
        if routine.is_procedure {
            set!(rows, routine_type: "PROCEDURE");
        } else {
            self.name_type(rows, "type_udt", &routine.returns);
            let kind = (function.kind == 'f').then_some("FUNCTION");
            set!(rows, routine_type: kind, dtd_identifier: "0", is_null_call: yes_or_no(routine.strict));
        }
    }

    fn parameters(&self, rows: &mut Rows, function: &ListedRoutine) {
        for (number, parameter) in (1..).zip(&function.routine.parameters) {
            let mode = match parameter.mode {
                ParameterMode::In | ParameterMode::Variadic => "IN",
                ParameterMode::Out | ParameterMode::Table => "OUT",
                ParameterMode::InOut => "INOUT",
            };
            self.start_specific(rows, function);
            self.name_type(rows, "udt", &parameter.data_type);
            set!(rows,
                ordinal_position: number, parameter_mode: mode, parameter_name: parameter.name.as_ref(),
                as_locator: "NO",
                dtd_identifier: number.to_string(), parameter_default: self.parameter_default(parameter),
            );
        }
    }

    fn standard_triggers(&self, rows: &mut Rows) {
        for trigger in self.triggers() {
            let Some(relation) = self.relation(trigger.table) else {
                continue;
            };
            for event in event_names(trigger.events).filter(|event| *event != "TRUNCATE") {
                let fires_with = |other: &Trigger| {
                    (other.timing, other.for_each_row) == (trigger.timing, trigger.for_each_row)
                        && event_names(other.events).any(|name| name == event)
                };
                let rivals = self
                    .catalog
                    .triggers(trigger.table)
                    .iter()
                    .filter(|other| fires_with(other));
                self.start(rows, "trigger", relation.schema, &trigger.name);
                self.name(rows, "event_object", relation.schema, relation.name);
                set!(rows,
                    event_object_table: relation.name, event_manipulation: event,
                    action_order: rivals.filter(|other| other.name <= trigger.name).count(),
                    action_condition: self.trigger_condition(trigger, Brackets::All),
                    action_statement: self.trigger_action(trigger), action_timing: timing_name(trigger.timing),
                    action_orientation: if trigger.for_each_row { "ROW" } else { "STATEMENT" },
                    action_reference_old_table: trigger.old_table.as_ref(),
                    action_reference_new_table: trigger.new_table.as_ref(),
                );
            }
        }
    }
}

/// Sets the columns that give a type's length or precision.
fn measure_type(rows: &mut Rows, ty: &Type) {
    let mut numeric = |precision: Option<i32>, radix: i32, scale: Option<i32>| {
        set!(rows, numeric_precision: precision, numeric_precision_radix: radix, numeric_scale: scale);
    };
    match ty.oid() {
        oid::INT2 | oid::INT4 | oid::INT8 => numeric(Some(i32::from(ty.length()) * 8), 2, Some(0)),
        oid::FLOAT4 => numeric(Some(24), 2, None),
        oid::FLOAT8 => numeric(Some(53), 2, None),
        oid::NUMERIC => {
            let (precision, scale) = ty.precision_and_scale().unzip();
            numeric(precision, 10, scale);
        }
        oid::TEXT | oid::VARCHAR | oid::BPCHAR => {
            let bytes = ty.max_length().map_or(1 << 30, |characters| characters * 4);
            set!(rows, character_maximum_length: ty.max_length(), character_octet_length: bytes);
        }
        oid::BIT | oid::VARBIT => {
            set!(rows, character_maximum_length: (ty.typmod() >= 0).then_some(ty.typmod()))
        }
        oid::DATE => set!(rows, datetime_precision: 0),
        oid::TIME | oid::TIMETZ | oid::TIMESTAMP | oid::TIMESTAMPTZ | oid::INTERVAL => {
            let name = ty.full_name().to_uppercase();
            set!(rows,
                datetime_precision: ty.time_precision().unwrap_or(6), interval_type: name.strip_prefix("INTERVAL "),
            );
        }
        _ => {}
    }
}
