//! What a signer sees of an authority operation.

use proofledger_client::escape_foreign_text;
use proofledger_types::{Authority, AuthorityAction, AuthorityOperation, Chain, decode, encode};

pub type Field = (&'static str, String);

/// Returns `label` with the first of `values`, and a line without a label for each further one.
pub fn list_values(
    label: &'static str,
    values: impl IntoIterator<Item = impl ToString>,
) -> Vec<Field> {
    let labels = std::iter::once(label).chain(std::iter::repeat(""));
    labels.zip(values).map(|(label, value)| (label, value.to_string())).collect()
}

/// Describes `operation` as decoded from the bytes that are signed, so that nothing else in its file
/// can pass for its content.
pub fn list_operation_fields(chain: &Chain, operation: &AuthorityOperation) -> Vec<Field> {
    let signed: AuthorityOperation = decode(&encode(operation)).expect("the encoding is canonical");
    let name = escape_foreign_text(&chain.genesis().name);
    let mut fields = vec![("chain", format!("{} ({name})", chain.id()))];
    fields.extend(describe_action(chain, &signed.operation));
    fields.extend([
        ("sequence", signed.sequence.to_string()),
        ("expires", format!("when period {} closes", signed.expiry_period)),
        ("digest", signed.compute_digest().to_string()),
    ]);
    fields.extend(list_values("signed by", signed.signatures.iter().map(|each| each.public_key)));
    fields
}

fn describe_action(chain: &Chain, action: &AuthorityAction) -> Vec<Field> {
    let (summary, details) = match action {
        AuthorityAction::SetAuthority(Authority { threshold, public_keys }) => (
            format!(
                "set_authority: any {threshold} of these {} keys, and no others, control the market",
                public_keys.len()
            ),
            list_values("keys", public_keys),
        ),
        AuthorityAction::RotateMarketKey { public_key } => (
            "rotate_market_key: only this key signs deposits, assignments and releases".into(),
            list_values("new key", [public_key]),
        ),
        AuthorityAction::SetWithdrawnTotal { totals } => (
            "set_withdrawn_total: these totals are raised, at the cost of the providers' collateral".into(),
            list_values(
                "totals",
                totals.iter().map(|each| format!("{} for provider {}", each.withdrawn_total, each.provider)),
            ),
        ),
        AuthorityAction::ProposeCommittee(proposal) => (
            "propose_committee: the committee changes, once every added validator is ready".into(),
            super::describe_committee(chain, proposal),
        ),
        AuthorityAction::ProposeParameters(proposal) => (
            "propose_parameters: these parameters change, after unbonding_periods".into(),
            super::describe_parameters(proposal),
        ),
        AuthorityAction::CancelProposal { kind } => {
            (format!("cancel_proposal: the pending proposal for the {kind} is withdrawn"), Vec::new())
        }
    };
    [vec![("operation", summary)], details].concat()
}
