//! Asks every etcd member for its status.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::{
    messages::{StatusRequest, StatusResponse},
    transport::{CALL_TIMEOUT, Transport},
};
use crate::Error;

pub struct MemberAnswer {
    pub member_index: usize,
    pub status: StatusResponse,
    /// The Raft terms throughout which this process has been connected to the member.
    pub terms: RangeInclusive<u64>,
}

/// Returns the answers that arrive until `grace_period` after they were sufficient. The other calls
/// finish in the background, so that their connections have a term for the next survey.
pub async fn survey_members(
    transport: &Arc<Transport>,
    grace_period: Duration,
    are_sufficient: impl Fn(&[MemberAnswer]) -> bool,
) -> Result<Vec<MemberAnswer>, Error> {
    let start_call = |index| {
        let transport = transport.clone();
        tokio::spawn(async move { (index, transport.call_member(index, StatusRequest {}).await) })
    };
    let mut calls: FuturesUnordered<_> =
        (0..transport.iter_endpoints().len()).map(start_call).collect();
    let (mut answers, mut deadline) = (Vec::new(), Instant::now() + CALL_TIMEOUT);
    while let Ok(Some(result)) = timeout_at(deadline, calls.next()).await {
        if let Ok((member_index, Some((status, terms)))) = result {
            answers.push(MemberAnswer { member_index, status, terms });
            if are_sufficient(&answers) {
                deadline = deadline.min(Instant::now() + grace_period);
            }
        }
    }
    if answers.is_empty() {
        return Err(Error::Unavailable("no member reported its status".into()));
    }
    Ok(answers)
}
