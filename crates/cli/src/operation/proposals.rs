//! What a signer sees of a proposal.

use anyhow::Result;
use proofledger_types::{AuthorityOperation, Chain, CommitteeProposal, Member, ParameterProposal};

use super::description::{Field, list_values};

fn describe_member(Member { id, entry }: &Member) -> String {
    format!("validator {id} ({:?}), stake {}, key {}", entry.name, entry.stake, entry.public_key)
}

fn describe_candidate(member: &Member) -> [String; 3] {
    [
        describe_member(member),
        format!("  with transport key {}", member.entry.transport_public_key),
        format!("  and BLS key {}", member.entry.bls_public_key),
    ]
}

/// Lists the difference from the committee that the proposal replaces, if `chain` knows that one.
pub fn describe_committee(chain: &Chain, proposal: &CommitteeProposal) -> Vec<Field> {
    let members = &proposal.validators;
    let total_stake: u128 = members.iter().map(|member| u128::from(member.entry.stake.0)).sum();
    let mut fields =
        vec![("result", format!("{} validators with stake {total_stake}", members.len()))];
    let mut epochs = chain.iter_epochs();
    let Some(epoch) =
        epochs.rfind(|it| it.epoch_identity().committee_digest == proposal.committee_digest)
    else {
        let note = "an unknown committee; run `proofledger update-genesis` to see only the changes";
        fields.push(("replaces", note.into()));
        return [fields, list_values("members", members.iter().flat_map(describe_candidate))]
            .concat();
    };
    let changes = members.iter().filter_map(|member| {
        let current = &epoch.get_member(epoch.find_index(member.id)?).entry;
        let signed = proofledger_types::encode(current) != proofledger_types::encode(&member.entry);
        signed.then(|| {
            format!(
                "{}; now {:?} with stake {}",
                describe_member(member),
                current.name,
                current.stake
            )
        })
    });
    fields.extend(list_values("add", proposal.iter_candidates(epoch).flat_map(describe_candidate)));
    fields.extend(list_values("remove", proposal.iter_leaving(epoch).map(describe_member)));
    fields.extend(list_values("change", changes));
    fields
}

pub fn describe_parameters(proposal: &ParameterProposal) -> Vec<Field> {
    let values = [
        proposal.slash_amount.map(|value| format!("slash_amount = {value}")),
        proposal.eviction_miss_count.map(|value| format!("eviction_miss_count = {value}")),
        proposal.provider_extent_limit.map(|value| format!("provider_extent_limit = {value}")),
    ];
    list_values("set", values.into_iter().flatten())
}

/// Returns which validators must still sign `operation`, if it needs more of them.
///
/// # Errors
/// If it is for another committee than the latest of `chain`.
pub fn describe_missing_validators(
    chain: &Chain,
    operation: &AuthorityOperation,
) -> Result<Option<String>> {
    let Some(digest) = operation.operation.get_approving_committee() else { return Ok(None) };
    let epoch = chain.latest_epoch();
    ensure_coded!(
        digest == epoch.epoch_identity().committee_digest,
        InvalidInput,
        "the committee has changed since this proposal was created; create and sign a new one"
    );
    let (roster, stake) = (epoch.roster(), epoch.sum_approving_stake(operation));
    let absent =
        epoch.members().iter().filter(|it| !operation.is_approved_by(&it.entry.public_key));
    let absent = Vec::from_iter(absent.map(|member| member.id.to_string())).join(", ");
    Ok((!roster.is_quorum(stake)).then(|| {
        let total = roster.total_stake();
        format!("more than 2/3 of the validators' stake; {stake} of {total} has signed, and not validators {absent}")
    }))
}
