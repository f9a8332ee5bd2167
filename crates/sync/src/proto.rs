//! The wire formats: control messages, bulk frames and the chunks of rows in them.

pub(crate) mod chunk;
pub(crate) mod codec;
pub(crate) mod frame;
pub(crate) mod glossary;
pub(crate) mod manifest;
pub(crate) mod message;
pub(crate) mod parcel;
