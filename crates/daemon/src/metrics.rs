//! The node's status as Prometheus metrics.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode, http};
use hyper_util::rt::TokioIo;
use prometheus::{GaugeVec, IntCounterVec, Opts, Registry, Result, TEXT_FORMAT, TextEncoder};
use rille_core::{Counters, Link, Obstacle, PeerStatus, Status, TypeBytes};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;

use crate::directory::Identity;
use crate::files::ACCEPT_PAUSE;
use crate::shared::{Down, Shared};

/// Connections at a time, so that those who scrape cannot take the log's files. The others wait to be accepted.
const CONNECTIONS: usize = 8;
/// Prometheus gives a scrape this long by default.
const CONNECTION_TIME: Duration = Duration::from_secs(10);
/// Connections that may wait to be accepted, as in the standard library's listeners.
const BACKLOG: u32 = 128;

/// Listens at an address that the host may get only later, as when the node starts before the network.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Linux takes this option for IPv6 too.
    SockRef::from(&socket).set_freebind_v4(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub async fn serve(listener: TcpListener, shared: Arc<Shared>) {
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    while let Ok(place) = places.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let shared = shared.clone();
        let service = service_fn(move |request| std::future::ready(scrape(&shared, request.uri().path())));
        let connection =
            http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            let _ = tokio::time::timeout(CONNECTION_TIME, connection).await;
            drop(place);
        });
    }
}

fn scrape(shared: &Shared, path: &str) -> http::Result<Response<Full<Bytes>>> {
    let page = (path == "/metrics").then(|| shared.status().map(|status| render(&shared.identity, &status)));
    let (code, text) = match page {
        Some(Ok(Ok(text))) => (StatusCode::OK, text),
        Some(Ok(Err(error))) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
        Some(Err(Down(reason))) => (StatusCode::SERVICE_UNAVAILABLE, reason),
        None => (StatusCode::NOT_FOUND, "the metrics are at /metrics".to_owned()),
    };
    Response::builder()
        .status(code)
        .header(CONTENT_TYPE, format!("{TEXT_FORMAT}; charset=utf-8"))
        .body(text.into())
}

/// Nothing is kept between scrapes, so a node that nobody scrapes pays nothing.
fn render(identity: &Identity, status: &Status) -> Result<String> {
    let page = Page { registry: Registry::new(), identity };
    page.node(status)?;
    page.peers(&status.peers)?;
    page.totals(&status.counters)?;
    page.types(&status.type_bytes)?;
    TextEncoder::new().encode_to_string(&page.registry.gather())
}

struct Page<'a> {
    registry: Registry,
    identity: &'a Identity,
}

impl Page<'_> {
    fn node(&self, status: &Status) -> Result<()> {
        let gauges = [
            ("in_step", "Whether every latest type has been level with a peer", f64::from(status.in_step)),
            ("voting", "Whether this boot votes on claims", f64::from(status.voting)),
            ("types_catching_up", "Types whose reads are refused", status.catching_up.len() as f64),
            (
                "conflicts",
                "Keys whose winner is not their last write",
                status.conflicts.iter().sum::<u64>() as f64,
            ),
            ("pending_claims", "Claim requests without an answer", status.pending_claims.len() as f64),
            ("problems", "Problems that status lists", status.problems.len() as f64),
            ("disk_used_bytes", "What the log takes", status.disk_used as f64),
            ("disk_room_bytes", "What the log may still grow by", status.disk_room as f64),
            (
                "channel_share_ratio",
                "The share of the channel that the node allows itself",
                status.channel_share,
            ),
            ("queue_delay_seconds", "How long frames wait for the channel", status.queue_delay.as_secs_f64()),
        ];
        for (name, help, value) in gauges {
            self.gauge(name, help, &[])?.with_label_values::<&str>(&[]).set(value);
        }
        Ok(())
    }

    fn peers(&self, peers: &[PeerStatus]) -> Result<()> {
        let up = self.gauge("peer_up", "Whether frames pass both ways", &["peer"])?;
        let silence =
            self.gauge("peer_silence_seconds", "The time since the peer's last frame", &["peer"])?;
        let loss =
            self.gauge("peer_loss_ratio", "The share of its recent frames that were lost", &["peer"])?;
        let owed = self.gauge("peer_owed_bytes", "What it has not acknowledged", &["peer", "class"])?;
        let drain =
            self.gauge("peer_drain_seconds", "The time in reach until it has what it is owed", &["peer"])?;
        let waiting =
            self.gauge("peer_waiting_bytes", "What it holds that others lack", &["peer", "class"])?;
        let for_here =
            self.gauge("peer_waiting_for_this_node_bytes", "What it holds that this node lacks", &["peer"])?;
        let age = self.gauge("peer_waiting_age_seconds", "The time since it said so", &["peer"])?;
        for peer in peers {
            let name = self.identity.team.nodes[peer.node.index()].as_str();
            up.with_label_values(&[name]).set(f64::from(peer.link == Link::Up));
            loss.with_label_values(&[name]).set(peer.loss);
            let is_unknown = matches!(peer.obstacle, Some(Obstacle::Unknown(_)));
            drain.with_label_values(&[name]).set(if is_unknown {
                f64::NAN
            } else {
                peer.drain.as_secs_f64()
            });
            owed.with_label_values(&[name, "time-sensitive"]).set(peer.owed_time_sensitive as f64);
            owed.with_label_values(&[name, "mission-critical"]).set(peer.owed_mission_critical as f64);
            owed.with_label_values(&[name, "key"]).set(peer.owed_key as f64);
            if let Some(said) = peer.waiting {
                waiting.with_label_values(&[name, "mission-critical"]).set(said.mission_critical as f64);
                waiting.with_label_values(&[name, "key"]).set(said.key as f64);
                for_here.with_label_values(&[name]).set(said.for_this_node as f64);
                age.with_label_values(&[name]).set(said.age.as_secs_f64());
            }
            if let Some(last_heard) = peer.last_heard {
                silence.with_label_values(&[name]).set(last_heard.as_secs_f64());
            }
        }
        Ok(())
    }

    fn totals(&self, totals: &Counters) -> Result<()> {
        let plain = [
            ("sent_frames_total", "Frames given to the radio", totals.frames_sent),
            ("urgent_repeats_total", "Time-sensitive records sent again", totals.urgent_repeats),
            ("commits_total", "Commits made", totals.commits),
            ("damaged_reads_total", "Times that stored bytes were found damaged", totals.damaged_reads),
            ("holes_given_up_total", "Holes that no teammate can fill", totals.holes_given_up),
            ("values_overtaken_total", "Own values that lost to another disk's", totals.values_overtaken),
        ];
        for (name, help, total) in plain {
            self.counter(name, help, &[])?.with_label_values::<&str>(&[]).inc_by(total);
        }
        let sent = totals.sent;
        self.split_counter(
            ("sent_bytes_total", "UDP payload sent", "use"),
            &[
                ("header", sent.header),
                ("control", sent.control),
                ("urgent", sent.urgent),
                ("bulk", sent.bulk),
            ],
        )?;
        self.split_counter(
            ("received_frames_total", "Frames heard", "outcome"),
            &[
                ("accepted", totals.frames_received),
                ("rejected", totals.frames_rejected),
                ("replayed", totals.frames_replayed),
            ],
        )?;
        self.split_counter(
            ("received_bulk_bytes_total", "Bulk bytes heard", "outcome"),
            &[
                ("useful", totals.bulk_useful),
                ("duplicate", totals.bulk_duplicate),
                ("undecodable", totals.bulk_undecodable),
            ],
        )
    }

    fn types(&self, types: &[TypeBytes]) -> Result<()> {
        let written =
            self.counter("type_written_bytes_total", "Payloads that this node has written", &["type"])?;
        let sent =
            self.counter("type_sent_bytes_total", "One copy of each of them as it is sent", &["type"])?;
        for (def, bytes) in self.identity.team.types.iter().zip(types) {
            let name = self.identity.team.declared_name(def);
            written.with_label_values(&[name]).inc_by(bytes.written);
            sent.with_label_values(&[name]).inc_by(bytes.sent);
        }
        Ok(())
    }

    fn split_counter(&self, (name, help, label): (&str, &str, &str), parts: &[(&str, u64)]) -> Result<()> {
        let counter = self.counter(name, help, &[label])?;
        for (part, total) in parts {
            counter.with_label_values(&[part]).inc_by(*total);
        }
        Ok(())
    }

    fn gauge(&self, name: &str, help: &str, labels: &[&str]) -> Result<GaugeVec> {
        let gauge = GaugeVec::new(self.options(name, help), labels)?;
        self.registry.register(Box::new(gauge.clone())).map(|()| gauge)
    }

    fn counter(&self, name: &str, help: &str, labels: &[&str]) -> Result<IntCounterVec> {
        let counter = IntCounterVec::new(self.options(name, help), labels)?;
        self.registry.register(Box::new(counter.clone())).map(|()| counter)
    }

    fn options(&self, name: &str, help: &str) -> Opts {
        let options = Opts::new(name, help).namespace("rille");
        options.const_label("team", &self.identity.team.name).const_label("node", self.identity.name())
    }
}
