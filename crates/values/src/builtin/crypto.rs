//! The hashes and passwords of `pgcrypto`, and the UUIDs of `uuid-ossp`.

use base64::Engine;
use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use hmac::{KeyInit, Mac, SimpleHmac};
use sha2::Digest;
use sha2::digest::common::BlockSizeUser;
use uuid::Uuid;

use crate::{Call, Error, Library, Result, Value, bail};

/// The costs of Blowfish that `gen_salt` and `crypt` take. Hashing cannot be cancelled, and at 16 it takes seconds.
const COSTS: std::ops::RangeInclusive<i64> = 4..=16;

const SALT_CODE: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::BCRYPT,
    NO_PAD.with_decode_allow_trailing_bits(true),
);

pub(super) fn declare(library: &mut Library) {
    library.scalar("digest(T, text) -> bytea for text bytea", |call| {
        hash(call.text(1), bytes(call, 0), None)
    });
    library.scalar("hmac(T, T, text) -> bytea for text bytea", |call| {
        hash(call.text(2), bytes(call, 0), Some(bytes(call, 1)))
    });
    library
        .scalar("gen_random_bytes(int4) -> bytea", random_bytes)
        .volatile();
    library
        .scalar("gen_salt(text, int4 = 6) -> text", salt)
        .volatile();
    library.scalar("crypt(text, text) -> text", crypt);

    library.scalar("uuid_nil() -> uuid", |_| uuid(Uuid::nil()));
    library.scalar("uuid_ns_dns() -> uuid", |_| uuid(Uuid::NAMESPACE_DNS));
    library.scalar("uuid_ns_oid() -> uuid", |_| uuid(Uuid::NAMESPACE_OID));
    library.scalar("uuid_ns_url() -> uuid", |_| uuid(Uuid::NAMESPACE_URL));
    library.scalar("uuid_ns_x500() -> uuid", |_| uuid(Uuid::NAMESPACE_X500));
    library
        .scalar("uuid_generate_v1 uuid_generate_v1mc() -> uuid", |_| {
            uuid(time_based())
        })
        .volatile();
    library.scalar("uuid_generate_v3(uuid, text) -> uuid", |call| {
        uuid(Uuid::new_v3(&namespace(call), bytes(call, 1)))
    });
    library.scalar("uuid_generate_v5(uuid, text) -> uuid", |call| {
        uuid(Uuid::new_v5(&namespace(call), bytes(call, 1)))
    });
}

fn bytes<'a>(call: &Call<'a>, index: usize) -> &'a [u8] {
    call.value(index)
        .as_str()
        .map_or_else(|| call.bytes(index), str::as_bytes)
}

fn hash(algorithm: &str, data: &[u8], key: Option<&[u8]>) -> Result<Value> {
    fn with<Hash: Digest + BlockSizeUser>(data: &[u8], key: Option<&[u8]>) -> Result<Value> {
        let Some(key) = key else {
            return Ok(Hash::digest(data).to_vec().into());
        };
        let signer = SimpleHmac::<Hash>::new_from_slice(key).map_err(Error::internal)?;
        Ok(signer
            .chain_update(data)
            .finalize()
            .into_bytes()
            .to_vec()
            .into())
    }
    match algorithm.to_ascii_lowercase().as_str() {
        "md5" => with::<md5::Md5>(data, key),
        "sha1" => with::<sha1::Sha1>(data, key),
        "sha224" => with::<sha2::Sha224>(data, key),
        "sha256" => with::<sha2::Sha256>(data, key),
        "sha384" => with::<sha2::Sha384>(data, key),
        "sha512" => with::<sha2::Sha512>(data, key),
        other
            if ["blake2", "md4", "ripemd", "sha", "sm3"]
                .iter()
                .any(|family| other.starts_with(family)) =>
        {
            Err(Error::unsupported(format_args!(
                "the hash algorithm \"{algorithm}\""
            )))
        }
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "Cannot use \"{algorithm}\": No such hash algorithm"
        ),
    }
}

fn random_bytes(call: &Call) -> Result<Value> {
    if !(1..=1024).contains(&call.int(0)) {
        bail!(EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range");
    }
    Ok(Vec::from_iter((0..call.int(0)).map(|_| rand::random::<u8>())).into())
}

fn salt(call: &Call) -> Result<Value> {
    if !call.text(0).eq_ignore_ascii_case("bf") || !COSTS.contains(&call.int(1)) {
        return Err(Error::unsupported(
            "a salt other than 'bf' with a cost of 4 to 16",
        ));
    }
    Ok(format!(
        "$2a${:02}${}",
        call.int(1),
        SALT_CODE.encode(rand::random::<[u8; 16]>())
    )
    .into())
}

/// The second argument is a salt, or a hash that starts with one: `$2a$`, the cost, `$` and 22 characters.
fn crypt(call: &Call) -> Result<Value> {
    if call.text(1).len() < 2 {
        bail!(INVALID_PARAMETER_VALUE, "invalid salt");
    }
    let read = || {
        let (cost, rest) = call.text(1).strip_prefix("$2a$")?.split_once('$')?;
        let salt = SALT_CODE.decode(rest.get(..22)?).ok()?.try_into().ok()?;
        Some((cost.parse().ok().filter(|cost| COSTS.contains(cost))?, salt))
    };
    let (cost, salt) = read()
        .ok_or_else(|| Error::unsupported("a salt other than 'bf' with a cost of 4 to 16"))?;
    let hashed =
        bcrypt::hash_with_salt(call.text(0), cost as u32, salt).map_err(Error::internal)?;
    Ok(hashed.format_for_version(bcrypt::Version::TwoA).into())
}

fn uuid(uuid: Uuid) -> Result<Value> {
    Ok(Value::Uuid(uuid.into_bytes()))
}

fn namespace(call: &Call) -> Uuid {
    if let Value::Uuid(bytes) = call.value(0) {
        Uuid::from_bytes(*bytes)
    } else {
        Uuid::nil()
    }
}

/// With a random multicast address in place of the machine's.
fn time_based() -> Uuid {
    let mut address: [u8; 6] = rand::random();
    address[0] |= 0b11;
    Uuid::now_v1(&address)
}
