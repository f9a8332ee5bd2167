//! The catalogs that describe types.

use siding_syntax::Brackets;
use siding_tables::Oid;
use siding_tables::catalog::UserType;
use siding_tables::rights::{Kind, Place};
use siding_values::{BUILTIN_TYPES, Category, Coercion, Definition, Type, builtin_casts, oid};

use super::Reader;
use super::declaration::{Rows, row, set};
use super::pg_objects::collation_of;
use super::pg_relations::node_tree;
use super::routines::declared_oid;
use crate::extensions;
use crate::names::CATALOG_SCHEMA;

/// How PostgreSQL would store a type. It says nothing about how Siding does, but tools compare a column's with its
/// type's.
pub struct Layout {
    pub by_value: bool,
    pub alignment: char,
    pub storage: char,
}

impl Layout {
    pub fn of(ty: &Type) -> Self {
        let (base, length) = (ty.base(), ty.length());
        let alignment = match (base.oid(), length) {
            (oid::NAME | oid::UUID, _) | (_, 1 | -2) => 'c',
            (oid::TID, _) | (_, 2) => 's',
            (oid::MACADDR8, _) => 'i',
            (oid::POINT, _) => 'd',
            (oid::INTERVAL | oid::TIMETZ | oid::ANYARRAY | oid::ANYCOMPATIBLEARRAY, _) | (_, 8) => {
                'd'
            }
            _ if base.is_record()
                || base
                    .element()
                    .is_some_and(|element| Self::of(&element).alignment == 'd') =>
            {
                'd'
            }
            _ => 'i',
        };
        let storage = match base.oid() {
            oid::NUMERIC | oid::INET | oid::CIDR => 'm',
            oid::INT2VECTOR | oid::OIDVECTOR => 'p',
            _ if length == -1 => 'x',
            _ => 'p',
        };
        Self {
            by_value: matches!(length, 1 | 2 | 4 | 8),
            alignment,
            storage,
        }
    }
}

/// What the names of a type's input, output, receive and send functions start with. Drivers choose codecs by them.
pub fn codec_prefix(ty: &Type) -> String {
    use oid::*;
    match (ty.definition(), ty.oid()) {
        _ if ty.is_array() => "array_".into(),
        (Some(Definition::Enum(_)), _) => "enum_".into(),
        (Some(Definition::Domain(_)), _) => "domain_".into(),
        (Some(_), _) => "record_".into(),
        _ if ty.subtype().is_some() => "range_".into(),
        (None, MONEY) => "cash_".into(),
        (None, REFCURSOR) => "text".into(),
        (
            None,
            JSON | JSONB | JSONPATH | PG_NODE_TREE | CIDR | INET | MACADDR | BIT | VARBIT | NUMERIC
            | UUID | PG_LSN | HSTORE | MACADDR8 | POINT | XML,
        ) => ty.name() + "_",
        _ if matches!(
            ty.category(),
            Category::DateTime | Category::Timespan | Category::Pseudo
        ) =>
        {
            ty.name() + "_"
        }
        _ => ty.name(),
    }
}

fn built_in_types() -> impl Iterator<Item = Type> {
    BUILTIN_TYPES
        .iter()
        .filter_map(|built_in| Type::from_oid(built_in.oid))
}

impl Reader<'_> {
    pub(super) fn pg_type(&self, rows: &mut Rows) {
        for ty in built_in_types() {
            let schema = match extensions::of_type(&self.catalog, &ty) {
                Some(extension) => extension.schema,
                None if extensions::is_extension_type(&ty) => continue,
                None => CATALOG_SCHEMA,
            };
            add_array(rows, &ty, schema);
            add_type(rows, &ty, schema);
        }
        for definition in self
            .catalog
            .types()
            .filter(|ty| !matches!(ty, UserType::Composite(_)))
        {
            let Some(ty) = self.catalog.data_type(definition.oid()) else {
                continue;
            };
            self.add_own_type(rows, &ty, definition.schema(), definition.oid());
            if let UserType::Domain(domain) = definition {
                let default = domain.default.as_ref();
                set!(rows,
                    typnotnull: domain.not_null, typbasetype: domain.base.oid(), typtypmod: domain.base.typmod(),
                    typndims: i32::from(domain.base.is_array()),
                    typcollation: collation_of(&ty, domain.collation.as_deref()),
                    typdefaultbin: default.map(|_| node_tree("DEFAULT", domain.oid)),
                    typdefault: default.map(|default| self.deparse_for_domain(&default.bound, Brackets::All)),
                );
            }
        }
        for relation in self.relations() {
            let Some(ty) = relation
                .row_type()
                .and_then(|oid| self.runner.type_by_oid(oid))
            else {
                continue;
            };
            let owned = self
                .catalog
                .user_type(ty.oid())
                .map_or(relation.oid, UserType::oid);
            self.add_own_type(rows, &ty, relation.schema, owned);
            set!(rows, typrelid: relation.oid);
        }
    }

    /// Adds its array type, and then the type, with the owner of `owned`.
    fn add_own_type(&self, rows: &mut Rows, ty: &Type, schema: Oid, owned: Oid) {
        for listed in ty.array().iter().chain([ty]) {
            add_type(rows, listed, schema);
            set!(rows, typowner: self.owner(owned));
        }
        set!(rows, typacl: self.acl(ty.oid(), Place::Whole, Kind::Type));
    }

    pub(super) fn pg_enum(&self, rows: &mut Rows) {
        for ty in self.catalog.types() {
            let UserType::Enum(definition) = ty else {
                continue;
            };
            // Clients sort by this number. Where labels share one, they are all numbered anew, as in PostgreSQL.
            let has_ties = definition
                .labels
                .windows(2)
                .any(|pair| pair[0].order == pair[1].order);
            for (position, label) in definition.labels.iter().enumerate() {
                let order = if has_ties {
                    position as f32 + 1.0
                } else {
                    label.order
                };
                row!(rows,
                    oid: label.oid, enumtypid: definition.oid, enumsortorder: order, enumlabel: &label.name,
                );
            }
        }
    }
}

fn add_array(rows: &mut Rows, element: &Type, schema: Oid) {
    if let Ok(array) = element.array() {
        add_type(rows, &array, schema);
    }
}

fn add_type(rows: &mut Rows, ty: &Type, schema: Oid) {
    let kind = match ty.definition() {
        Some(Definition::Enum(_)) => 'e',
        Some(Definition::Domain(_)) => 'd',
        Some(Definition::Record(_)) => 'c',
        _ if matches!(ty.category(), Category::Pseudo | Category::Unknown) => 'p',
        _ if ty.subtype().is_some() => 'r',
        _ => 'b',
    };
    let element = if ty.is(&Type::NAME) {
        Some(Type::CHAR)
    } else {
        ty.element().filter(|_| kind != 'd')
    };
    let (layout, reading, writing) = (Layout::of(ty), codec_prefix(ty), codec_prefix(ty.base()));
    let name = ty.name();
    row!(rows,
        oid: ty.oid(), typname: &name[..name.floor_char_boundary(63)], typnamespace: schema, typlen: ty.length(),
        typbyval: layout.by_value, typtype: kind, typcategory: char::from(ty.category() as u8),
        typispreferred: ty.is_preferred(), typdelim: ',', typelem: element.map_or(0, |element| element.oid()),
        typarray: ty.array().ok().filter(|_| !ty.is_array()).map_or(0, |array| array.oid()),
        typinput: declared_oid(&format!("{reading}in")), typreceive: declared_oid(&format!("{reading}recv")),
        typoutput: declared_oid(&format!("{writing}out")), typsend: declared_oid(&format!("{writing}send")),
        typalign: layout.alignment, typstorage: layout.storage, typcollation: collation_of(ty, None),
    );
}

/// The OIDs that are made up for casts and operator classes start here, beyond those of the built-in functions.
const FIRST_CAST: Oid = 14_000;
const FIRST_OPERATOR_CLASS: Oid = 14_800;

pub fn pg_range(rows: &mut Rows) {
    for (ty, subtype) in built_in_types().filter_map(|ty| Some((ty.oid(), ty.subtype()?))) {
        row!(rows, rngtypid: ty, rngsubtype: subtype.oid(), rngsubopc: operator_class(&subtype, None));
    }
}

pub fn pg_cast(rows: &mut Rows) {
    for (oid, cast) in (FIRST_CAST..).zip(builtin_casts()) {
        let context = match cast.coercion {
            Coercion::Implicit => 'i',
            Coercion::Assignment => 'a',
            _ => 'e',
        };
        row!(rows, oid: oid, castsource: cast.source, casttarget: cast.target, castcontext: context, castmethod: 'i');
    }
}

/// The operator classes of B-trees: the name, the type, and whether it is the type's default.
fn operator_classes() -> impl Iterator<Item = (Oid, (String, Oid, bool))> {
    let sorted = built_in_types().filter(|ty| {
        ty.is_comparable() && !matches!(ty.category(), Category::Pseudo | Category::Range)
    });
    let own = sorted
        .filter(|ty| !ty.is(&Type::VARCHAR) && !ty.is(&Type::CIDR))
        .map(|ty| (format!("{}_ops", ty.name()), ty.oid(), true));
    let others = [
        ("array_ops", oid::ANYARRAY, true),
        ("enum_ops", oid::ANYENUM, true),
        ("record_ops", oid::RECORD, true),
        ("range_ops", oid::ANYRANGE, true),
        ("cidr_ops", oid::INET, false),
        ("varchar_ops", oid::TEXT, false),
        ("text_pattern_ops", oid::TEXT, false),
        ("varchar_pattern_ops", oid::TEXT, false),
        ("bpchar_pattern_ops", oid::BPCHAR, false),
        ("jsonb_path_ops", oid::JSONB, false),
    ];
    (FIRST_OPERATOR_CLASS..)
        .zip(own.chain(others.map(|(name, ty, is_default)| (name.to_owned(), ty, is_default))))
}

/// The operator class with this name, or else the default one for a type.
pub fn operator_class(ty: &Type, name: Option<&str>) -> Oid {
    let input = match ty.base() {
        base if base.is_array() => oid::ANYARRAY,
        base if base.is_record() => oid::RECORD,
        base if base.as_enum().is_some() => oid::ANYENUM,
        base if base.subtype().is_some() => oid::ANYRANGE,
        base if base.is(&Type::CIDR) => oid::INET,
        base if base.is(&Type::VARCHAR) => oid::TEXT,
        base => base.oid(),
    };
    let is_wanted = |class: &(String, Oid, bool)| {
        name.map_or(class.1 == input && class.2, |name| name == class.0)
    };
    operator_classes()
        .find(|(_, class)| is_wanted(class))
        .map_or(0, |(oid, _)| oid)
}

pub fn pg_opclass(rows: &mut Rows) {
    for (oid, (name, ty, is_default)) in operator_classes() {
        row!(rows, oid: oid, opcname: name, opcintype: ty, opcdefault: is_default);
    }
}
