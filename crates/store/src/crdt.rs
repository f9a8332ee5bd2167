//! The replicated data types: ids, clocks, documents, version vectors, fingerprints and signatures.

pub(crate) mod departure;
pub(crate) mod document;
pub(crate) mod dot_set;
pub(crate) mod edit;
pub(crate) mod fingerprint;
pub(crate) mod ids;
pub(crate) mod location;
pub(crate) mod provenance;
pub(crate) mod record;
pub(crate) mod rivals;
pub(crate) mod rootless;
pub(crate) mod signature;
pub(crate) mod stamp;
pub(crate) mod successor;
pub(crate) mod version_vector;
