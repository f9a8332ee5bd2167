//! Rewriting the staging files of earlier releases in today's protocol.
//!
//! A batch that is held back may be the only copy of a lost tablet's work, so an upgrade must keep it. Rows and signatures are
//! as they were. These parts differ:
//!
//! ```text
//!            protocol 7                                   protocol 4
//! header     the peer's scopes for the database's number  neither
//! manifest   one that is passed on names its scopes       no hidden scopes; a flag for the list of returned writers
//!            the flags are one byte                       the same
//! live set                                                never in pieces; no latest times
//! head       the tail has no flags                        no redoable dependencies, tail or latest time
//! ```

use bytes::Bytes;
use siding_store::{Dependency, LiveSet, NodeId, ScopeSet};

use crate::error::{Error, Result};
use crate::proto::codec::{ByteReader, Put, seal, unseal_any};
use crate::proto::manifest::{Cursor, Manifest, PassedOn};
use crate::staging::files::StagingFile;

const UNREADABLE: Error = Error::Malformed("an earlier release's batch makes no sense");

#[derive(Clone, Copy, PartialEq)]
enum Protocol {
    Four,
    Seven,
}

/// Leaves a file as it is, unless an earlier release wrote it.
pub(super) fn upgrade(file: &StagingFile) -> Result<()> {
    let Some(first) = file.sealed_header() else {
        return Ok(());
    };
    let (protocol, body) = match unseal_any(&first) {
        Ok((4, body)) => (Protocol::Four, body),
        Ok((7, body)) => (Protocol::Seven, body),
        _ => return Ok(()),
    };
    let Ok(header) = protocol.header(body) else {
        return Ok(());
    };
    file.rewrite(&header, |frame| protocol.frame(unseal_any(frame)?.1))
}

impl Protocol {
    fn header(self, old: &[u8]) -> Result<Bytes> {
        let ((peer, conditions), mut rest): ((NodeId, Vec<Dependency>), _) =
            postcard::take_from_bytes(old).or(Err(UNREADABLE))?;
        if self == Self::Seven {
            (_, rest) = postcard::take_from_bytes::<Option<ScopeSet>>(rest).or(Err(UNREADABLE))?;
        }
        // Nothing says which database the batch was made for. That is certain only if the node has never had another.
        let replacement = 0u64;
        let mut new =
            postcard::to_stdvec(&(peer, conditions, replacement)).expect("headers serialise");
        new.extend(self.manifest_and_rest(rest)?);
        Ok(seal(new))
    }

    /// Converts the manifest that `old` begins with.
    fn manifest_and_rest(self, old: &[u8]) -> Result<Vec<u8>> {
        const WHOLE_IN: u8 = 1;
        const REPAIRS: u8 = 2;
        const RETURNS_WRITES: u8 = 4;
        const EARLY: u8 = 32;
        const PASSED_ON: u8 = 128;

        let mut old = ByteReader::new(old);
        let mut flags = old.byte()?;
        if self == Self::Four {
            flags &= !RETURNS_WRITES;
        }
        let mut new = Vec::new();
        new.put_varint(flags.into());
        for scopes in [WHOLE_IN, REPAIRS] {
            if flags & scopes != 0 {
                new.put_bytes(old.bytes()?);
            }
        }
        if flags & WHOLE_IN != 0 {
            let hidden = match self {
                Self::Four => Vec::new(),
                Self::Seven => old.list(ByteReader::array::<8>)?,
            };
            new.put_varint(hidden.len() as u64);
            new.extend(hidden.concat());
        }
        if flags & EARLY != 0 {
            new.put_bytes(old.bytes()?);
        }
        if flags & PASSED_ON != 0 {
            let (sender, _, conditions, reach): (_, ScopeSet, _, _) =
                postcard::from_bytes(old.bytes()?).or(Err(UNREADABLE))?;
            let passed_on = PassedOn {
                sender,
                conditions,
                reach,
            };
            new.put_bytes(&postcard::to_stdvec(&passed_on).expect("heads serialise"));
        }
        new.extend(old.rest());
        Ok(new)
    }

    fn frame(self, old: &[u8]) -> Result<Bytes> {
        const BEGINS: u8 = 1;
        const ENDS: u8 = 2;
        const HAS_LIVE_SETS: u8 = 8;

        let converted;
        let mut old = ByteReader::new(old);
        let flags = old.byte()?;
        let mut new = vec![flags];
        if flags & BEGINS != 0 {
            new.put_varint(old.varint()?);
            converted = self.manifest_and_rest(old.rest())?;
            old = ByteReader::new(&converted);
            Manifest::decode(&mut old)?.encode(&mut new, true);
        }
        if flags & HAS_LIVE_SETS != 0 {
            for _ in 0..copy_varint(&mut old, &mut new)? {
                self.live_set(&mut old, &mut new)?;
            }
        }
        if flags & ENDS == 0 {
            Cursor::decode(&mut old)?.encode(&mut new);
        }
        for _ in 0..copy_varint(&mut old, &mut new)? {
            self.head(&mut old, &mut new)?;
        }
        new.extend(old.rest());
        Ok(seal(new))
    }

    fn live_set(self, old: &mut ByteReader, new: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Four => {
                let whole = LiveSet::decode_format_4(old.bytes()?).ok_or(UNREADABLE)?;
                new.push(0);
                new.put_bytes(&whole.encode());
            }
            Self::Seven => {
                new.push(old.byte()?);
                new.put_bytes(old.bytes()?);
            }
        }
        Ok(())
    }

    fn head(self, old: &mut ByteReader, new: &mut Vec<u8>) -> Result<()> {
        const NODE_NONCE_AND_SIGNATURE_BYTES: usize = 32 + 8 + 64;

        new.extend(old.take(NODE_NONCE_AND_SIGNATURE_BYTES)?);
        copy_dependencies(old, new)?;
        match self {
            Self::Four => new.extend([0; 3]),
            Self::Seven => {
                copy_dependencies(old, new)?;
                new.put_varint(old.varint()? << 2);
                copy_varint(old, new)?;
            }
        }
        for _ in 0..copy_varint(old, new)? {
            copy_varint(old, new)?;
        }
        Ok(())
    }
}

fn copy_dependencies(old: &mut ByteReader, new: &mut Vec<u8>) -> Result<()> {
    for _ in 0..copy_varint(old, new)? {
        let has_writer = copy_varint(old, new)? & 1 == 1;
        new.extend(old.take(if has_writer { 16 } else { 8 })?);
    }
    Ok(())
}

fn copy_varint(old: &mut ByteReader, new: &mut Vec<u8>) -> Result<u64> {
    let number = old.varint()?;
    new.put_varint(number);
    Ok(number)
}
