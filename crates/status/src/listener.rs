//! The HTTP port: accepting connections, bounding them, and telling HTTPS from HTTP by the first byte.
//!
//! One port takes both, as the SQL port does. So a probe or Prometheus needs no certificate, and a password need not cross the
//! network in the clear.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use siding_platform::sockets::share_of_descriptors_below;
use siding_wire::{DESCRIPTORS_FOR_LOGINS, Tls};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

use crate::Watcher;
use crate::caller::Caller;
use crate::routes::{self, THREADS};

/// Beyond this the oldest is closed, so a stranger who opens sockets and says nothing keeps nobody out.
const CONNECTIONS_MAX: usize = 128;
const REQUEST_TIME: Duration = Duration::from_secs(10);
const TLS_HANDSHAKE: u8 = 0x16;

/// The HTTP port is served until this is dropped.
pub struct Serving {
    _stop: oneshot::Sender<()>,
}

/// Serves the status page, `/metrics` and `/healthz`.
pub fn serve(
    listener: std::net::TcpListener,
    watcher: Arc<Watcher>,
    tls: Option<Tls>,
) -> io::Result<Serving> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(THREADS)
        .thread_name("http")
        .thread_stack_size(siding_store::STACK_BYTES)
        .enable_all()
        .build()?;
    listener.set_nonblocking(true)?;
    let router = routes::router(watcher, listener.local_addr()?.port());
    let listener = runtime.block_on(async { TcpListener::from_std(listener) })?;
    let (_stop, stopped) = oneshot::channel();
    let until_stopped = async move {
        tokio::select! {
            () = accept(listener, router, tls) => {}
            _ = stopped => {}
        }
    };
    std::thread::Builder::new()
        .name("http".into())
        .spawn(move || runtime.block_on(until_stopped))?;
    Ok(Serving { _stop })
}

async fn accept(listener: TcpListener, router: Router, tls: Option<Tls>) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            // Most likely no file descriptor is left, and trying again at once would only spin.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        // The last descriptors are for the store.
        if share_of_descriptors_below(&stream) > DESCRIPTORS_FOR_LOGINS {
            continue;
        }
        connections.retain(|task| !task.is_finished());
        if connections.len() >= CONNECTIONS_MAX {
            connections.pop_front().inspect(|oldest| oldest.abort());
        }
        connections.push_back(tokio::spawn(greet(
            stream,
            address,
            router.clone(),
            tls.clone(),
        )));
    }
}

async fn greet(
    stream: TcpStream,
    address: SocketAddr,
    router: Router,
    tls: Option<Tls>,
) -> io::Result<()> {
    let mut first = [0];
    timeout(REQUEST_TIME, stream.peek(&mut first)).await??;
    match tls {
        Some(tls) if first == [TLS_HANDSHAKE] => {
            let stream =
                timeout(REQUEST_TIME, TlsAcceptor::from(tls.config()).accept(stream)).await??;
            converse(
                stream,
                router,
                Caller {
                    address,
                    is_encrypted: true,
                    may_log_in: true,
                },
            )
            .await
        }
        _ => {
            let may_log_in = !tls.is_some_and(|tls| tls.is_required());
            converse(
                stream,
                router,
                Caller {
                    address,
                    is_encrypted: false,
                    may_log_in,
                },
            )
            .await
        }
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    caller: Caller,
) -> io::Result<()> {
    let service = TowerToHyperService::new(router.layer(Extension(caller)));
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIME)
        .max_buf_size(64 << 10)
        .half_close(true);
    http.serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}
