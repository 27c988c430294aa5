//! The order in which nodes entered maintenance. It is one entry, so that concurrent requests to
//! any controllers are ordered by its compare-and-swap.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::id::Name;

use crate::{Client, Entry, Error};

#[derive(Clone, PartialEq)]
pub struct MaintenanceQueue {
    pub(crate) name: Name,
    pub nodes: Vec<Name>,
    /// The nodes of each open request, by its target. Formats before 4 stored only `nodes`.
    pub(crate) requests: BTreeMap<Name, BTreeSet<Name>>,
}

impl Default for MaintenanceQueue {
    fn default() -> Self {
        let name = "queue".parse().expect("the name is valid");
        Self { name, nodes: Vec::new(), requests: BTreeMap::new() }
    }
}

impl MaintenanceQueue {
    pub fn has_request(&self, target: &Name) -> bool {
        self.requests.contains_key(target)
    }

    pub fn iter_targets(&self) -> impl Iterator<Item = &Name> {
        self.requests.keys()
    }

    /// Adds to each request the nodes that have joined its host or rack since it was opened.
    pub fn extend_requests(&mut self, find_nodes: impl Fn(&Name) -> BTreeSet<Name>) {
        for target in Vec::from_iter(self.requests.keys().cloned()) {
            self.add_nodes(&target, &find_nodes(&target));
        }
    }

    /// A node that is in the queue keeps its order, and so does a request that is open.
    fn add_nodes(&mut self, target: &Name, nodes: &BTreeSet<Name>) {
        let request = self.requests.entry(target.clone()).or_default();
        let last_index = self.nodes.iter().rposition(|node| request.contains(node));
        let index = last_index.map_or(self.nodes.len(), |index| index + 1);
        let new_nodes = Vec::from_iter(nodes.iter().filter(|it| !self.nodes.contains(it)).cloned());
        self.nodes.splice(index..index, new_nodes);
        request.extend(nodes.iter().cloned());
    }

    /// Returns the targets, other than `target`, whose requests cover one of `nodes`.
    pub fn list_other_requests(&self, target: &Name, nodes: &BTreeSet<Name>) -> Vec<Name> {
        let others = self.requests.iter().filter(|it| it.0 != target && !it.1.is_disjoint(nodes));
        others.map(|(other, _)| other.clone()).collect()
    }

    /// Returns the targets of the requests that include a running node which precedes `nodes` in the queue.
    pub fn list_earlier_requests(
        &self,
        nodes: &BTreeSet<Name>,
        is_running: impl Fn(&Name) -> bool,
    ) -> Vec<Name> {
        let find_index =
            |node| self.nodes.iter().position(|it| it == node).unwrap_or(self.nodes.len());
        let earlier = &self.nodes[..nodes.iter().map(find_index).max().unwrap_or(0)];
        let is_pending =
            |node: &Name| earlier.contains(node) && !nodes.contains(node) && is_running(node);
        let requests = self.requests.iter().filter(|(_, nodes)| nodes.iter().any(is_pending));
        requests.map(|(target, _)| target.clone()).collect()
    }

    /// Returns the nodes whose maintenance ends with the request for `target`, which has `nodes`.
    pub fn list_released_nodes(&self, target: &Name, nodes: &BTreeSet<Name>) -> BTreeSet<Name> {
        let is_released =
            |node: &&Name| self.requests.iter().all(|it| it.0 == target || !it.1.contains(*node));
        let requested = self.requests.get(target).into_iter().flatten();
        requested.chain(nodes).filter(is_released).cloned().collect()
    }
}

impl Entry for MaintenanceQueue {
    const TABLE: &str = "maintenance";

    fn get_name(&self) -> &Name {
        &self.name
    }
}

impl Client {
    pub async fn read_maintenance_queue(&self) -> Result<MaintenanceQueue, Error> {
        let stored = self.get_entry::<MaintenanceQueue>(&MaintenanceQueue::default().name).await?;
        Ok(stored.map(|stored| stored.value).unwrap_or_default())
    }

    /// Opens the request for `target`. `find_nodes` returns the present nodes of any target.
    pub async fn join_maintenance_queue(
        &self,
        target: &Name,
        nodes: &BTreeSet<Name>,
        find_nodes: impl Fn(&Name) -> BTreeSet<Name>,
    ) -> Result<MaintenanceQueue, Error> {
        self.update_maintenance_queue(|queue| {
            queue.extend_requests(&find_nodes);
            queue.add_nodes(target, nodes);
        })
        .await
    }

    /// Closes the request for `target`. A node stays in the queue while another request covers it.
    pub async fn leave_maintenance_queue(
        &self,
        target: &Name,
        nodes: &BTreeSet<Name>,
    ) -> Result<MaintenanceQueue, Error> {
        self.update_maintenance_queue(|queue| {
            let released_nodes = queue.list_released_nodes(target, nodes);
            queue.nodes.retain(|node| !released_nodes.contains(node));
            queue.requests.remove(target);
        })
        .await
    }

    async fn update_maintenance_queue(
        &self,
        change: impl Fn(&mut MaintenanceQueue),
    ) -> Result<MaintenanceQueue, Error> {
        let empty_queue = MaintenanceQueue::default();
        let change = |queue: &mut MaintenanceQueue| {
            change(queue);
            Ok::<(), Error>(())
        };
        loop {
            if let Some(stored) = self.update_entry(&empty_queue.name, change).await? {
                return Ok(stored.value);
            }
            self.create_entry(&empty_queue).await?;
        }
    }
}
