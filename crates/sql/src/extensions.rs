//! The extensions that `CREATE EXTENSION` knows.
//!
//! Their types and functions are compiled in. Creating an extension stores only its name and schema, which gives its
//! type a name in that schema, lets its functions be named with that schema, and puts it into dumps.

use siding_syntax::ast::Name;
use siding_tables::catalog::{Definition, Extension, ObjectKind};
use siding_tables::{Catalog, Oid};
use siding_values::{Error, Result, Type, error};

use crate::runner::Runner;

/// What an extension brings.
pub struct Available {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    pub ty: Option<Type>,
    functions: &'static str,
    /// What Siding has of it, if that is only a little.
    only: Option<&'static str>,
}

pub static AVAILABLE: [Available; 4] = [
    Available {
        name: "citext",
        version: "1.6",
        comment: "data type for case-insensitive character strings",
        ty: Some(Type::CITEXT),
        functions: "",
        only: None,
    },
    Available {
        name: "hstore",
        version: "1.8",
        comment: "data type for storing sets of (key, value) pairs",
        ty: Some(Type::HSTORE),
        functions: "akeys avals defined delete each exist hstore hstore_to_json hstore_to_jsonb skeys slice svals",
        only: None,
    },
    Available {
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        ty: None,
        functions: "gen_random_uuid",
        only: Some("gen_random_uuid()"),
    },
    Available {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        ty: None,
        functions: "uuid_generate_v4",
        only: Some("uuid_generate_v4()"),
    },
];

impl Available {
    pub fn has_function(&self, name: &str) -> bool {
        self.functions.split(' ').any(|own| own == name)
    }

    /// Whether this is its type, or the array of that.
    pub fn has_type(&self, ty: &Type) -> bool {
        self.ty.as_ref().is_some_and(|own| own.is(ty) || own.array().is_ok_and(|array| array.is(ty)))
    }
}

/// The extensions that have been created.
pub fn installed(catalog: &Catalog) -> impl Iterator<Item = (&Extension, &'static Available)> {
    let known = |name: &str| AVAILABLE.iter().find(|available| available.name == name);
    catalog.extensions().filter_map(move |extension| Some((extension, known(&extension.name)?)))
}

pub fn is_extension_type(ty: &Type) -> bool {
    AVAILABLE.iter().any(|available| available.has_type(ty))
}

/// The extension that has brought this type, if one has.
pub fn of_type<'a>(catalog: &'a Catalog, ty: &Type) -> Option<&'a Extension> {
    installed(catalog).find(|(_, available)| available.has_type(ty)).map(|(extension, _)| extension)
}

/// The extension that has brought the built-in functions of this name, if one has.
pub fn of_function<'a>(catalog: &'a Catalog, name: &str) -> Option<&'a Extension> {
    installed(catalog).find(|(_, available)| available.has_function(name)).map(|(extension, _)| extension)
}

impl Runner {
    pub fn create_extension(&self, name: &str, schema: Option<&str>, if_not_exists: bool) -> Result<()> {
        if name == "plpgsql" || self.extension(name).is_ok() {
            return self.fail_or_skip(error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists"), if_not_exists);
        }
        let available = AVAILABLE.iter().find(|available| available.name == name);
        let available = available.ok_or_else(|| Error::unsupported(format_args!("the extension \"{name}\"")))?;
        if let Some(only) = available.only {
            self.warn(error!(WARNING, "of the extension \"{name}\" there is only {only}"));
        }
        let schema = self.creation_schema(&Name { schema: schema.map(str::to_owned), ..Name::bare(name) }, false)?;
        let oid = self.transaction.new_oid(ObjectKind::Extension, 0, name)?;
        self.transaction.define(Definition::Extension(Extension { oid, schema, name: name.to_owned() }), self)?;
        self.transaction.set_comment(oid, 0, Some(available.comment.to_owned()))
    }

    pub fn extension(&self, name: &str) -> Result<Oid> {
        let found = self.catalog().extensions().find(|extension| extension.name == name).map(|extension| extension.oid);
        found.ok_or_else(|| error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist"))
    }
}
