//! The messages that refused NBD clients show, each with the operator's next step.

use std::fmt::Display;

use mirrorvol_core::{attachment, id::Name, snapshot::SnapshotName};
use mirrorvol_owner::describe_availability;
use mirrorvol_session::Refusal;

const ID_DIGIT_COUNT: usize = 16;

pub fn describe_refusal(name: &Name, reason: impl Display) -> Refusal {
    Refusal::Denied(format!("cannot open volume {name}: {reason}"))
}

pub fn describe_outage(name: &Name, reason: impl Display) -> Refusal {
    Refusal::Unavailable(describe_refusal(name, reason).to_string())
}

pub fn describe_missing_volume(name: &Name) -> Refusal {
    Refusal::NotFound(format!("volume {name} does not exist; see `mirrorvol volume list`"))
}

/// It depends only on what the client has sent, and so shows nothing of other clients' attachments.
pub fn describe_missing_tcp_export(
    export_name: &str,
    gateway: &Name,
    certificate: Option<&Name>,
) -> Refusal {
    let target = export_name.split('/').next().unwrap_or_default();
    let is_id = |text: &str| text.len() == ID_DIGIT_COUNT && u64::from_str_radix(text, 16).is_ok();
    let target = target.rsplit_once('.').filter(|(_, id)| is_id(id)).map_or(target, |it| it.0);
    let is_valid = target.parse::<Name>().is_ok() || target.parse::<SnapshotName>().is_ok();
    let target = if is_valid { target } else { "VOLUME" };
    let option = certificate.map(|name| format!(" --certificate {name}")).unwrap_or_default();
    Refusal::NotFound(format!(
        "this client has no such attachment on this gateway; run `mirrorvol volume attach {target} \
         --gateway {gateway} --protocol nbd-tcp{option}`, and start a new client on its URI"
    ))
}

pub fn explain_refusal(name: &Name, gateway: &Name, refusal: &attachment::Refusal) -> Refusal {
    use attachment::Refusal::*;
    let takeover = format!("run `mirrorvol volume takeover {name} --gateway {gateway}`");
    let attach = format!("run `mirrorvol volume attach {name} --gateway {gateway}`");
    let status = format!("see `mirrorvol volume status {name}`");
    let reason = match refusal {
        MissingVolume => return describe_missing_volume(name),
        Unavailable(availability) => format!("{}; {status}", describe_availability(availability)),
        Fenced => format!(
            "{refusal}; restart it, or {attach} and use that URI (behind a forwarder, only the \
             latter helps)"
        ),
        Detached => format!("{refusal}; {attach}, and start a new client on its URI"),
        InUse(_) => format!("{refusal}; run `mirrorvol volume detach {name}`, or {takeover}"),
        EarlierConnection => {
            format!(
                "{refusal}; try again once that has ended, or for a second client {attach} with --read-only"
            )
        }
        Reserved(_) => format!("{refusal}; connect there, or {takeover}"),
        Importing | Reverting | TooManyAttachments | Unconfirmed => format!("{refusal}; {status}"),
        _ => refusal.to_string(),
    };
    match refusal.is_temporary() {
        true => describe_outage(name, reason),
        false => describe_refusal(name, reason),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_of_a_tcp_export_names_only_a_valid_target_in_its_command() {
        let cases = [
            ("vm.1", "vm.1"),
            ("vm.1.8c1f0e52a7b94d36", "vm.1"),
            ("vm/guest", "vm"),
            ("vm@daily/job", "vm@daily"),
            ("", "VOLUME"),
            ("vm; date", "VOLUME"),
        ];
        let (gateway, certificate) = ("host".parse().unwrap(), "backup".parse().unwrap());
        for (export_name, target) in cases {
            let actual = describe_missing_tcp_export(export_name, &gateway, Some(&certificate));
            let expected =
                format!("attach {target} --gateway host --protocol nbd-tcp --certificate backup`");
            assert!(actual.to_string().contains(&expected), "{actual}");
        }
    }
}
