//! The table of built-in types. The OID constants, the [`Type`] constants and `pg_type` all come from it.

use super::{Category, Type};

/// One built-in type. Its array type, if it has one, is named `_name`.
#[derive(Debug)]
pub struct BuiltinType {
    pub oid: u32,
    /// 0 if there is no array of this type.
    pub array_oid: u32,
    /// `pg_type.typname`.
    pub name: &'static str,
    /// The name in messages and in `format_type`.
    pub sql_name: &'static str,
    /// `pg_type.typlen`.
    pub length: i16,
    pub category: Category,
    /// Whether resolution prefers this type to the others of its category.
    pub preferred: bool,
}

macro_rules! builtin_types {
    ($($constant:ident $oid:literal $array:literal $name:literal $sql:literal $length:literal $category:ident;)*) => {
        /// The OIDs of the built-in types, for matching on [`Type::oid`].
        pub mod oid {
            $(pub const $constant: u32 = $oid;)*
            pub const RECORD_ARRAY: u32 = 2287;
        }

        impl Type {
            $(pub const $constant: Type = Type::builtin($oid);)*
        }

        /// Every built-in type that is not an array.
        pub const BUILTIN_TYPES: &[BuiltinType] = &[$(BuiltinType {
            oid: $oid,
            array_oid: $array,
            name: $name,
            sql_name: $sql,
            length: $length,
            category: Category::$category,
            preferred: matches!(
                $oid,
                oid::BOOL | oid::TEXT | oid::OID | oid::FLOAT8 | oid::INET
                    | oid::TIMESTAMPTZ | oid::INTERVAL | oid::VARBIT
            ),
        },)*];
    };
}

builtin_types! {
    BOOL 16 1000 "bool" "boolean" 1 Boolean;
    BYTEA 17 1001 "bytea" "bytea" -1 User;
    CHAR 18 1002 "char" "\"char\"" 1 Internal;
    NAME 19 1003 "name" "name" 64 String;
    INT8 20 1016 "int8" "bigint" 8 Numeric;
    INT2 21 1005 "int2" "smallint" 2 Numeric;
    INT2VECTOR 22 1006 "int2vector" "int2vector" -1 Array;
    INT4 23 1007 "int4" "integer" 4 Numeric;
    REGPROC 24 1008 "regproc" "regproc" 4 Numeric;
    TEXT 25 1009 "text" "text" -1 String;
    OID 26 1028 "oid" "oid" 4 Numeric;
    TID 27 1010 "tid" "tid" 6 User;
    XID 28 1011 "xid" "xid" 4 User;
    CID 29 1012 "cid" "cid" 4 User;
    OIDVECTOR 30 1013 "oidvector" "oidvector" -1 Array;
    JSON 114 199 "json" "json" -1 User;
    XML 142 143 "xml" "xml" -1 User;
    PG_NODE_TREE 194 0 "pg_node_tree" "pg_node_tree" -1 Internal;
    POINT 600 1017 "point" "point" 16 Geometric;
    CIDR 650 651 "cidr" "cidr" -1 Network;
    FLOAT4 700 1021 "float4" "real" 4 Numeric;
    FLOAT8 701 1022 "float8" "double precision" 8 Numeric;
    UNKNOWN 705 0 "unknown" "unknown" -2 Unknown;
    MACADDR8 774 775 "macaddr8" "macaddr8" 8 User;
    MONEY 790 791 "money" "money" 8 Numeric;
    MACADDR 829 1040 "macaddr" "macaddr" 6 User;
    INET 869 1041 "inet" "inet" -1 Network;
    ACLITEM 1033 1034 "aclitem" "aclitem" 12 User;
    BPCHAR 1042 1014 "bpchar" "character" -1 String;
    VARCHAR 1043 1015 "varchar" "character varying" -1 String;
    DATE 1082 1182 "date" "date" 4 DateTime;
    TIME 1083 1183 "time" "time without time zone" 8 DateTime;
    TIMESTAMP 1114 1115 "timestamp" "timestamp without time zone" 8 DateTime;
    TIMESTAMPTZ 1184 1185 "timestamptz" "timestamp with time zone" 8 DateTime;
    INTERVAL 1186 1187 "interval" "interval" 16 Timespan;
    TIMETZ 1266 1270 "timetz" "time with time zone" 12 DateTime;
    BIT 1560 1561 "bit" "bit" -1 BitString;
    VARBIT 1562 1563 "varbit" "bit varying" -1 BitString;
    NUMERIC 1700 1231 "numeric" "numeric" -1 Numeric;
    REFCURSOR 1790 2201 "refcursor" "refcursor" -1 User;
    REGPROCEDURE 2202 2207 "regprocedure" "regprocedure" 4 Numeric;
    REGOPER 2203 2208 "regoper" "regoper" 4 Numeric;
    REGOPERATOR 2204 2209 "regoperator" "regoperator" 4 Numeric;
    REGCLASS 2205 2210 "regclass" "regclass" 4 Numeric;
    REGTYPE 2206 2211 "regtype" "regtype" 4 Numeric;
    RECORD 2249 2287 "record" "record" -1 Pseudo;
    CSTRING 2275 1263 "cstring" "cstring" -2 Pseudo;
    ANY 2276 0 "any" "\"any\"" 4 Pseudo;
    ANYARRAY 2277 0 "anyarray" "anyarray" -1 Pseudo;
    VOID 2278 0 "void" "void" 4 Pseudo;
    TRIGGER 2279 0 "trigger" "trigger" 4 Pseudo;
    INTERNAL 2281 0 "internal" "internal" 8 Pseudo;
    ANYELEMENT 2283 0 "anyelement" "anyelement" 4 Pseudo;
    ANYNONARRAY 2776 0 "anynonarray" "anynonarray" 4 Pseudo;
    UUID 2950 2951 "uuid" "uuid" 16 User;
    PG_LSN 3220 3221 "pg_lsn" "pg_lsn" 8 User;
    ANYENUM 3500 0 "anyenum" "anyenum" 4 Pseudo;
    TSVECTOR 3614 3643 "tsvector" "tsvector" -1 User;
    TSQUERY 3615 3645 "tsquery" "tsquery" -1 User;
    REGCONFIG 3734 3735 "regconfig" "regconfig" 4 Numeric;
    REGDICTIONARY 3769 3770 "regdictionary" "regdictionary" 4 Numeric;
    JSONB 3802 3807 "jsonb" "jsonb" -1 User;
    ANYRANGE 3831 0 "anyrange" "anyrange" -1 Pseudo;
    INT4RANGE 3904 3905 "int4range" "int4range" -1 Range;
    NUMRANGE 3906 3907 "numrange" "numrange" -1 Range;
    TSRANGE 3908 3909 "tsrange" "tsrange" -1 Range;
    TSTZRANGE 3910 3911 "tstzrange" "tstzrange" -1 Range;
    DATERANGE 3912 3913 "daterange" "daterange" -1 Range;
    INT8RANGE 3926 3927 "int8range" "int8range" -1 Range;
    JSONPATH 4072 4073 "jsonpath" "jsonpath" -1 User;
    REGNAMESPACE 4089 4090 "regnamespace" "regnamespace" 4 Numeric;
    REGROLE 4096 4097 "regrole" "regrole" 4 Numeric;
    REGCOLLATION 4191 4192 "regcollation" "regcollation" 4 Numeric;
    XID8 5069 271 "xid8" "xid8" 8 User;
    ANYCOMPATIBLE 5077 0 "anycompatible" "anycompatible" 4 Pseudo;
    ANYCOMPATIBLEARRAY 5078 0 "anycompatiblearray" "anycompatiblearray" -1 Pseudo;
    CITEXT 13900 13901 "citext" "citext" -1 String;
    HSTORE 13902 13903 "hstore" "hstore" -1 User;
}

impl Type {
    pub const INT4_ARRAY: Type = Type::builtin(1007);
    pub const TEXT_ARRAY: Type = Type::builtin(1009);
}

pub(super) fn find(oid: u32) -> Option<&'static BuiltinType> {
    BUILTIN_TYPES
        .binary_search_by_key(&oid, |builtin| builtin.oid)
        .ok()
        .map(|index| &BUILTIN_TYPES[index])
}

pub(super) fn find_element(array_oid: u32) -> Option<&'static BuiltinType> {
    BUILTIN_TYPES
        .iter()
        .find(|builtin| builtin.array_oid == array_oid && array_oid != 0)
}
