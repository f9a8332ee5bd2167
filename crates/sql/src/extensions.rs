//! The extensions that `CREATE EXTENSION` knows.
//!
//! Their types and functions are compiled in. Creating an extension stores only its name and schema, which gives its
//! type a name in that schema, lets its functions be named with that schema, and puts it into dumps.

use std::sync::Arc;

use siding_syntax::ast::Name;
use siding_tables::catalog::{Definition, Extension, ObjectKind};
use siding_tables::{Catalog, Oid};
use siding_values::{Error, Function, Result, Type, builtins, error};

use crate::runner::Runner;

/// What an extension brings.
pub struct Available {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,
    pub ty: Option<Type>,
    functions: &'static str,
    /// Those of its functions that Siding lacks.
    missing: &'static str,
}

pub static AVAILABLE: [Available; 8] = [
    Available {
        name: "btree_gist",
        version: "1.7",
        comment: "support for indexing common datatypes in GiST",
        ty: None,
        functions: "",
        missing: "",
    },
    Available {
        name: "citext",
        version: "1.6",
        comment: "data type for case-insensitive character strings",
        ty: Some(Type::CITEXT),
        functions: "",
        missing: "citext_cmp citext_eq citext_ge citext_gt citext_hash citext_le citext_lt citext_ne",
    },
    Available {
        name: "hstore",
        version: "1.8",
        comment: "data type for storing sets of (key, value) pairs",
        ty: Some(Type::HSTORE),
        functions: "akeys avals defined delete each exist hstore hstore_to_json hstore_to_jsonb skeys slice svals",
        missing: "exists_all exists_any fetchval hs_concat hs_contained hs_contains hstore_to_array hstore_to_json_loose \
            hstore_to_jsonb_loose hstore_to_matrix isdefined isexists populate_record slice_array tconvert",
    },
    Available {
        name: "pg_trgm",
        version: "1.6",
        comment: "text similarity measurement and index searching based on trigrams",
        ty: None,
        functions: "show_limit show_trgm similarity strict_word_similarity word_similarity",
        missing: "set_limit similarity_dist similarity_op",
    },
    Available {
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        ty: None,
        functions: "crypt digest gen_random_bytes gen_random_uuid gen_salt hmac",
        missing: "armor dearmor decrypt decrypt_iv encrypt encrypt_iv pgp_armor_headers pgp_key_id pgp_pub_decrypt \
            pgp_pub_decrypt_bytea pgp_pub_encrypt pgp_pub_encrypt_bytea pgp_sym_decrypt pgp_sym_decrypt_bytea \
            pgp_sym_encrypt pgp_sym_encrypt_bytea",
    },
    Available {
        name: "tablefunc",
        version: "1.0",
        comment: "functions that manipulate whole tables, including crosstab",
        ty: None,
        functions: "crosstab",
        missing: "connectby crosstab2 crosstab3 crosstab4 normal_rand",
    },
    Available {
        name: "unaccent",
        version: "1.1",
        comment: "text search dictionary that removes accents",
        ty: None,
        functions: "unaccent",
        missing: "",
    },
    Available {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        ty: None,
        functions: "uuid_generate_v1 uuid_generate_v1mc uuid_generate_v3 uuid_generate_v4 uuid_generate_v5 uuid_nil \
            uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500",
        missing: "",
    },
];

impl Available {
    pub fn has_function(&self, name: &str) -> bool {
        self.functions.split(' ').any(|own| own == name)
    }

    /// The functions that are missing without it. PostgreSQL has `gen_random_uuid` itself too.
    pub fn own_functions(&self) -> Vec<&'static str> {
        let names = self.functions.split_whitespace();
        names.filter(|name| *name != "gen_random_uuid").collect()
    }

    /// Whether this is its type, or the array of that.
    pub fn has_type(&self, ty: &Type) -> bool {
        self.ty
            .as_ref()
            .is_some_and(|own| own.is(ty) || own.array().is_ok_and(|array| array.is(ty)))
    }
}

/// Newer releases of `psql` call this rather than read the view.
pub fn declare(library: &mut siding_values::Library) {
    let signature = "pg_available_extensions() -> (name name, default_version text, comment text)";
    library
        .set(signature, |call| {
            let known = AVAILABLE.iter().map(|it| [it.name, it.version, it.comment]);
            let all = known.chain([["plpgsql", "1.0", "PL/pgSQL procedural language"]]);
            call.rows(all.map(|row| call.record(row.map(Into::into).to_vec())))
        })
        .stable();
}

/// The extensions that have been created.
pub fn installed(catalog: &Catalog) -> impl Iterator<Item = (&Extension, &'static Available)> {
    let known = |name: &str| AVAILABLE.iter().find(|available| available.name == name);
    catalog
        .extensions()
        .filter_map(move |extension| Some((extension, known(&extension.name)?)))
}

pub fn is_extension_type(ty: &Type) -> bool {
    AVAILABLE.iter().any(|available| available.has_type(ty))
}

/// The extension that has brought this type, if one has.
pub fn of_type<'a>(catalog: &'a Catalog, ty: &Type) -> Option<&'a Extension> {
    installed(catalog)
        .find(|(_, available)| available.has_type(ty))
        .map(|(extension, _)| extension)
}

/// The extension that has brought the operator for operands of these types, if one has.
pub fn of_operator<'a>(
    catalog: &'a Catalog,
    symbol: &str,
    operands: &[Type],
) -> Option<&'a Extension> {
    const OF_TRIGRAMS: [&str; 10] = [
        "%", "<%", "%>", "<<%", "%>>", "<->", "<<->", "<->>", "<<<->", "<->>>",
    ];
    let brings_it = |available: &Available| match &available.ty {
        // Those of its arrays are every array's.
        Some(own) => {
            operands.iter().any(|it| it.base().is(own))
                && !(symbol == "||" && operands.iter().any(Type::is_array))
        }
        None => {
            available.name == "pg_trgm"
                && OF_TRIGRAMS.contains(&symbol)
                && operands.first().is_some_and(|it| it.is(&Type::TEXT))
        }
    };
    installed(catalog)
        .find(|(_, available)| brings_it(available))
        .map(|(extension, _)| extension)
}

/// The extension that has brought the built-in functions of this name, if one has.
pub fn of_function<'a>(catalog: &'a Catalog, name: &str) -> Option<&'a Extension> {
    installed(catalog)
        .find(|(_, available)| available.has_function(name))
        .map(|(extension, _)| extension)
}

/// The same, unless PostgreSQL has such a function without it.
pub fn of_own_function<'a>(catalog: &'a Catalog, name: &str) -> Option<&'a Extension> {
    installed(catalog).find_map(|(extension, available)| {
        available
            .own_functions()
            .contains(&name)
            .then_some(extension)
    })
}

/// Whether the built-in functions of this name belong to an extension that has not been created.
pub fn is_dormant(catalog: &Catalog, name: &str) -> bool {
    // PostgreSQL has this one itself, as well as in `pgcrypto`.
    name != "gen_random_uuid"
        && AVAILABLE
            .iter()
            .any(|available| available.has_function(name))
        && of_function(catalog, name).is_none()
}

/// The error for a function that an extension should have brought.
pub fn missing_function(catalog: &Catalog, name: &str) -> Option<Error> {
    let lacks = installed(catalog)
        .any(|(_, available)| available.missing.split(' ').any(|missing| missing == name));
    lacks.then(|| Error::unsupported(format_args!("the function {name}")))
}

/// The functions of this name that an extension can have brought.
pub fn compiled_functions(name: &str) -> impl Iterator<Item = &'static Arc<Function>> {
    builtins()
        .named(name)
        .iter()
        .chain(crate::functions::library().named(name))
}

impl Runner {
    /// Fails if an extension's function would hide one that `schema` has already.
    fn check_no_namesakes(&self, available: &Available, schema: Oid) -> Result<()> {
        let catalog = self.catalog();
        for name in available.own_functions() {
            for function in catalog.functions_named(schema, name) {
                let own = self.signature(function)?.arguments;
                if compiled_functions(name).any(|it| {
                    it.arguments
                        .iter()
                        .map(Type::oid)
                        .eq(own.iter().map(Type::oid))
                }) {
                    return Err(error!(
                        DUPLICATE_FUNCTION,
                        "function \"{name}\" already exists with same argument types"
                    ));
                }
            }
        }
        Ok(())
    }

    pub fn create_extension(
        &self,
        name: &str,
        schema: Option<&str>,
        if_not_exists: bool,
    ) -> Result<()> {
        if name == "plpgsql" || self.extension(name).is_ok() {
            return self.fail_or_skip(
                error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists"),
                if_not_exists,
            );
        }
        let available = AVAILABLE.iter().find(|available| available.name == name);
        let available = available
            .ok_or_else(|| Error::unsupported(format_args!("the extension \"{name}\"")))?;
        let schema = self.creation_schema(
            &Name {
                schema: schema.map(str::to_owned),
                ..Name::bare(name)
            },
            false,
        )?;
        self.check_no_namesakes(available, schema)?;
        let oid = self.transaction.new_oid(ObjectKind::Extension, 0, name)?;
        let extension = Definition::Extension(Extension {
            oid,
            schema,
            name: name.to_owned(),
        });
        self.storing(extension, |it| self.transaction.define(it, self))?;
        self.transaction
            .set_comment(oid, 0, Some(available.comment.to_owned()))
    }

    pub fn extension(&self, name: &str) -> Result<Oid> {
        let found = self
            .catalog()
            .extensions()
            .find(|extension| extension.name == name)
            .map(|extension| extension.oid);
        found.ok_or_else(|| error!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist"))
    }
}
