//! Decides whether the key at the other end of a connection belongs to the fleet.
//!
//! Joining is no separate protocol. Every node shows its [`Credential`] at every connection. A node that the roster
//! knows is judged by the roster. Any other is judged by the credential alone, and that covers a newcomer, a tablet
//! that has roamed to a depot which has not heard of it, and the first peer of a node whose roster is still empty.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use siding_store::{FleetId, NodeId, NodeKey};

use crate::certificate::{Certificate, Warrant, Witness, fleet_of};
use crate::{Error, Invite, Member, Result, Roster};

/// Bounds the signatures that a stranger can make a node check.
const LONGEST_CHAIN: usize = 64;

/// Why a node is not let in. The text is shown on both sides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it belongs to another fleet; check the invite and the peer's address")]
    OtherFleet,
    #[error("its certificate is not authentic")]
    Forged,
    #[error("it has been revoked; start it with a new invite in --join")]
    Revoked,
    #[error("its invite was already used by another node; start it with a new invite in --join")]
    InviteUsed,
    #[error("its invite has expired; start it with a new invite in --join")]
    InviteExpired,
    #[error(
        "its invite was issued by a node that is revoked or may no longer invite, or is not known here yet; \
         if that node is gone, start this one with a new invite in --join"
    )]
    UnknownIssuer,
}

/// What a node keeps about its own membership, outside the replicated data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Enrolment {
    pub certificate: Certificate,
    pub witness: Option<Witness>,
}

/// What a node shows to a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    enrolment: Enrolment,
    /// From the certificate's issuer back to the founder, as far as the bearer knows it.
    chain: Vec<Warrant>,
}

impl Invite {
    /// What the holder of `key` would show at its first call, if it joined under this name.
    pub fn credential(&self, key: &NodeKey, name: &str) -> Result<Credential> {
        Ok(Credential {
            enrolment: Enrolment {
                certificate: self.certify(key, name)?,
                witness: None,
            },
            chain: Vec::new(),
        })
    }
}

impl Credential {
    /// The name that the bearer claims, which means nothing until it is admitted.
    pub fn name(&self) -> &str {
        &self.enrolment.certificate.claim.name
    }

    /// See [`Member::seat`].
    pub fn seat(&self) -> u64 {
        self.certificate().seat()
    }

    pub(crate) fn lacks_witness(&self) -> bool {
        self.enrolment.witness.is_none()
    }

    pub(crate) fn certificate(&self) -> &Certificate {
        &self.enrolment.certificate
    }
}

/// A peer that is let in.
#[derive(Clone, Debug)]
pub struct Admitted {
    pub member: Member,
    /// For a peer that has none yet, to show wherever it turns up after its invite has expired.
    pub witness: Option<Witness>,
}

impl Roster {
    /// What this node shows to its peers.
    pub fn credential(&self) -> Result<Credential> {
        self.credential_for(self.enrolment()?.ok_or(Error::NotEnrolled)?)
    }

    /// `enrolment`, with the certificates that lead to its issuer.
    pub(crate) fn credential_for(&self, enrolment: Enrolment) -> Result<Credential> {
        let offer = enrolment.certificate.offer();
        let mut chain = Vec::new();
        self.find_chain(offer.fleet, offer.issuer, &mut BTreeSet::new(), &mut chain)?;
        Ok(Credential { enrolment, chain })
    }

    /// The bearer of a credential that was admitted earlier, as it stands now.
    pub fn bearer(&self, credential: &Credential) -> Result<Member> {
        let certificate = credential.certificate().clone();
        self.resolve(self.history(certificate.claim.node)?.with(certificate))?
            .ok_or(Error::NotEnrolled)
    }

    /// A search rather than a walk, because a node that joined again may have been invited by its own invitee.
    fn find_chain(
        &self,
        fleet: FleetId,
        from: NodeId,
        tried: &mut BTreeSet<NodeId>,
        chain: &mut Vec<Warrant>,
    ) -> Result<bool> {
        if fleet_of(from) == fleet {
            return Ok(true);
        }
        if chain.len() < LONGEST_CHAIN && tried.insert(from) {
            for warrant in self
                .history(from)?
                .warrants()
                .filter(|warrant| warrant.rights().members)
            {
                let signer = warrant.signer();
                chain.push(warrant);
                if self.find_chain(fleet, signer, tried, chain)? {
                    return Ok(true);
                }
                chain.pop();
            }
        }
        Ok(false)
    }

    /// Why the holder of the key `node` is not let in, if it is not. `now` is `None` where expiry does not matter.
    pub(crate) fn refusal(
        &self,
        fleet: FleetId,
        node: NodeId,
        credential: &Credential,
        now: Option<u64>,
    ) -> Result<Option<Refusal>> {
        let certificate = credential.certificate();
        if certificate.offer().fleet != fleet {
            return Ok(Some(Refusal::OtherFleet));
        }
        let history = self.history(node)?;
        let is_genuine =
            history.certificates.contains(certificate) || certificate.is_authentic(fleet);
        if certificate.claim.node != node || !is_genuine {
            return Ok(Some(Refusal::Forged));
        }
        if history.has(certificate.claim.invite) {
            return Ok(self.resolve(history)?.and_then(|member| member.shut_out));
        }
        if let Some(objection) = self.objection(certificate.claim.invite, node)? {
            return Ok(Some(objection));
        }
        if !self.may_invite(
            fleet,
            certificate.offer().issuer,
            &credential.chain,
            now.unwrap_or(0),
        )? {
            return Ok(Some(Refusal::UnknownIssuer));
        }
        let expired = now.is_some_and(|now| now >= certificate.offer().expires_at);
        if expired && !self.is_witnessed(credential)? {
            return Ok(Some(Refusal::InviteExpired));
        }
        self.objection_to(&history, certificate)
    }

    /// Follows `chain` from `issuer` until it comes to a node that the roster knows may invite, or to the founder.
    fn may_invite(
        &self,
        fleet: FleetId,
        mut issuer: NodeId,
        chain: &[Warrant],
        now: u64,
    ) -> Result<bool> {
        let mut warrants = chain.iter().take(LONGEST_CHAIN);
        let mut followed = 0;
        // From the trusted end, where a chain that a stranger has made up fails at the first check.
        let are_authentic = |count| chain[..count].iter().rev().all(|it| it.is_authentic(fleet));
        loop {
            let known = self.member(issuer)?;
            // Its old warrant would vouch for it for ever.
            if known
                .as_ref()
                .is_some_and(|member| member.has_lapsed(now) && !member.rights.members)
            {
                return Ok(false);
            }
            if fleet_of(issuer) == fleet {
                return Ok(known.is_none_or(|founder| founder.shut_out.is_none())
                    && are_authentic(followed));
            }
            // Otherwise the chain may know better: of a promotion, say, since this node last synced.
            if known.is_some_and(|member| member.rights.members && member.shut_out.is_none()) {
                return Ok(are_authentic(followed));
            }
            match warrants.next() {
                Some(next) if next.holder() == issuer && next.rights().members => {
                    if self.objection(next.invite(), issuer)?.is_some() {
                        return Ok(false);
                    }
                    issuer = next.signer();
                    followed += 1;
                }
                _ => return Ok(false),
            }
        }
    }

    fn is_witnessed(&self, credential: &Credential) -> Result<bool> {
        let Enrolment {
            certificate,
            witness: Some(witness),
        } = &credential.enrolment
        else {
            return Ok(false);
        };
        let is_member = self
            .member(witness.node)?
            .is_some_and(|member| member.shut_out.is_none());
        Ok(is_member && witness.saw(&certificate.claim))
    }
}
