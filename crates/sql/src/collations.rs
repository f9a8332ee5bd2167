//! Collations by name: those that order text by its bytes, those of ICU that every database has, and users' own.

use std::sync::Arc;

use siding_syntax::ast::{CollationSource, Name};
use siding_tables::catalog::{self, Definition, ObjectKind};
use siding_values::{
    Collation, CollationRules, Error, NoSession, Result, Type, Value, bail, error,
};

use crate::runner::Runner;

/// The collations that order text by its bytes, and know only ASCII's letters.
const BY_BYTES: [&str; 4] = ["C", "POSIX", "default", "ucs_basic"];

const HINT: &str = "Use one of ICU's: CREATE COLLATION name (provider = icu, locale = 'en-GB').";

impl Runner {
    /// `None` for one that orders text by its bytes.
    pub fn find_collation(&self, name: &Name) -> Result<Option<Collation>> {
        let is_system = name
            .schema
            .as_deref()
            .is_none_or(|schema| schema == "pg_catalog");
        if is_system && BY_BYTES.contains(&name.name.as_str()) {
            return Ok(None);
        }
        let locale = name.name.strip_suffix("-x-icu").filter(|_| is_system);
        if let Some((oid, locale)) =
            Collation::predefined().find(|(_, known)| Some(*known) == locale)
        {
            return Ok(Some(Collation {
                oid,
                rules: Arc::new(CollationRules::new(locale, true)?),
            }));
        }
        let catalog = self.catalog();
        for schema in self.schemas_for(name)? {
            if let Some(found) = catalog.collation_named(schema, &name.name) {
                return Ok(Some(Collation {
                    oid: found.oid,
                    rules: Arc::clone(&found.rules),
                }));
            }
        }
        let name = &name.name;
        // PostgreSQL has one for each of ICU's locales and of the system's, such as `en_US`.
        if locale.is_some() || name.starts_with("C.") || name.find('_') == Some(2) {
            return Err(
                Error::unsupported(format_args!("the collation \"{name}\"")).with_hint(HINT)
            );
        }
        bail!(
            UNDEFINED_OBJECT,
            "collation \"{name}\" for encoding \"UTF8\" does not exist"
        )
    }

    /// Applies the COLLATE clause of a definition to its type. One that orders by bytes leaves no trace there, so its name is
    /// returned, to be kept beside the type.
    pub fn apply_collation(&self, name: Option<&Name>, ty: &mut Type) -> Result<Option<String>> {
        let Some(name) = name else {
            return Ok(None);
        };
        if !ty.is_collatable() {
            bail!(
                DATATYPE_MISMATCH,
                "collations are not supported by type {ty}"
            );
        }
        let collation = self.find_collation(name)?;
        let collated = ty.with_collation(collation.as_ref());
        if !collated.is(ty) || collated.collation() != collation.as_ref() {
            return Err(Error::unsupported(format_args!(
                "the collation \"{}\" for type {ty}",
                name.name
            )));
        }
        *ty = collated;
        Ok((collation.is_none() && name.name != "default").then(|| name.name.clone()))
    }

    pub fn create_collation(
        &self,
        name: &Name,
        source: &CollationSource,
        if_not_exists: bool,
    ) -> Result<()> {
        let rules = match source {
            CollationSource::Options(options) => Arc::new(rules_of(options)?),
            CollationSource::Copy(other) => {
                self.find_collation(other)?.ok_or_else(not_of_icu)?.rules
            }
        };
        let (schema, name) = (self.creation_schema(name, false)?, name.name.clone());
        if self.catalog().collation_named(schema, &name).is_some() {
            return self.fail_or_skip(
                error!(DUPLICATE_OBJECT, "collation \"{name}\" already exists"),
                if_not_exists,
            );
        }
        let oid = self
            .transaction
            .new_oid(ObjectKind::Collation, schema, &name)?;
        let collation = Definition::Collation(catalog::Collation {
            oid,
            schema,
            name,
            rules,
        });
        self.storing(collation, |it| self.transaction.define(it, self))
    }

    /// The OID of a collation that is to be changed or dropped.
    pub fn users_collation(&self, name: &Name) -> Result<siding_tables::Oid> {
        let oid = self
            .find_collation(name)?
            .map(|it| it.oid)
            .filter(|oid| catalog::is_users(*oid));
        oid.ok_or_else(|| {
            error!(
                INSUFFICIENT_PRIVILEGE,
                "collation \"{}\" belongs to the system", name.name
            )
        })
    }
}

/// The system's locales differ from one node to the next.
fn not_of_icu() -> Error {
    Error::unsupported("creating a collation whose provider is libc").with_hint(HINT)
}

fn rules_of(options: &[(String, String)]) -> Result<CollationRules> {
    const NAMES: [&str; 6] = [
        "provider",
        "locale",
        "deterministic",
        "lc_collate",
        "lc_ctype",
        "version",
    ];
    let mut values = [None; NAMES.len()];
    for (name, value) in options {
        let Some(place) = NAMES.iter().position(|known| known == name) else {
            bail!(
                SYNTAX_ERROR,
                "collation attribute \"{name}\" not recognized"
            );
        };
        if values[place].replace(value.as_str()).is_some() {
            bail!(SYNTAX_ERROR, "conflicting or redundant options");
        }
    }
    let [provider, locale, deterministic, ..] = values;
    match provider.unwrap_or("libc").to_ascii_lowercase().as_str() {
        "icu" => {}
        "libc" => return Err(not_of_icu()),
        other => bail!(
            INVALID_OBJECT_DEFINITION,
            "unrecognized collation provider: {other}"
        ),
    }
    let Some(locale) = locale else {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "parameter \"locale\" must be specified"
        );
    };
    let deterministic = Value::from_text(deterministic.unwrap_or("true"), &Type::BOOL, &NoSession)?;
    CollationRules::new(locale, deterministic.is_true())
}
