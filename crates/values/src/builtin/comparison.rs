//! The comparison operators. They have no bodies, since all compare by the order of [`Value`](crate::Value).

use crate::{Body, Comparison, Library};

/// Within each family, any type compares with any other without a cast.
const FAMILIES: &str = "int2 int4 int8, float4 float8, text name, bool, numeric, bpchar, char, oid, bytea, uuid, \
    date, time, timetz, timestamp, timestamptz, interval, jsonb, inet, macaddr, bit, varbit, tid, xid8, pg_lsn, \
    citext, anyarray, anyenum, anyrange, record";

pub(super) fn declare(library: &mut Library) {
    for comparison in Comparison::ALL {
        let mut declare = |left: &str, rights: &str| {
            library.declare(
                &format!("{}({left}, T) -> bool for {rights}", comparison.symbol()),
                Body::Compare(comparison),
            );
        };
        for family in FAMILIES.split(", ") {
            family.split(' ').for_each(|left| declare(left, family));
        }
        if matches!(comparison, Comparison::Equal | Comparison::NotEqual) {
            declare("xid", "xid int4");
            declare("cid", "cid");
            declare("hstore", "hstore");
            declare("aclitem", "aclitem");
        }
    }
}

/// Those of later types, which come last so that earlier functions keep their OIDs.
pub(super) fn declare_later(library: &mut Library) {
    for comparison in Comparison::ALL {
        let signature = format!("{}(T, T) -> bool for macaddr8 money", comparison.symbol());
        library.declare(&signature, Body::Compare(comparison));
    }
}
