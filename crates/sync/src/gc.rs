//! Agreeing with peers on when tombstones may be collected.

pub(crate) mod collector;
pub(crate) mod epoch;
