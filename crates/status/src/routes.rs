//! What each path answers.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::StatusCode;
use axum::http::header::{self, HeaderMap, HeaderValue};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Extension, Form, Router, middleware};
use serde::{Deserialize, Serialize};
use siding_sql::Login;
use tokio::sync::Semaphore;

use crate::caller::Caller;
use crate::logins::Logins;
use crate::report::Audience;
use crate::sql::PAGE_ROWS;
use crate::{Selection, Show, Watcher, conflicts, metrics, views};

/// Bounds the share of the machine that reports can take.
pub(crate) const THREADS: usize = 2;

/// The page can load nothing from elsewhere, and run no script but its own, whatever a row or a name holds.
const POLICY: &str = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'self'; frame-ancestors 'none'";

struct Site {
    watcher: Arc<Watcher>,
    logins: Logins,
    /// Browsers share cookies among a host's ports, and one host may run many nodes.
    cookie: String,
    /// One for each thread that makes reports.
    turns: Arc<Semaphore>,
}

type Shared = State<Arc<Site>>;

/// What a visitor asked for, and what the page has to tell them.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Visit {
    search: String,
    show: Show,
    /// As it was typed, so it may be empty.
    undelivered_days: String,
    page: u32,
    conflicts_page: u32,
    lost_page: u32,
    #[serde(skip_deserializing)]
    page_rows: u64,
    #[serde(skip_deserializing)]
    login: Option<String>,
    #[serde(skip_deserializing)]
    refusal: Option<&'static str>,
}

/// It has no `Debug`, so that it stays out of logs.
#[derive(Deserialize)]
struct Credentials {
    user: String,
    password: String,
}

pub(crate) fn router(watcher: Arc<Watcher>, port: u16) -> Router {
    Router::new()
        .route("/", get(page))
        .route("/page.css", get(async || typed("text/css", views::STYLE)))
        .route(
            "/page.js",
            get(async || typed("text/javascript", views::SCRIPT)),
        )
        .route("/login", post(log_in).get(async || Redirect::to("/")))
        .route("/logout", post(log_out))
        .route("/status.json", get(json))
        .route("/metrics", get(metrics))
        .route("/healthz", get(health))
        .fallback(async || {
            (
                StatusCode::NOT_FOUND,
                "there are /, /status.json, /metrics and /healthz\n",
            )
        })
        .layer(DefaultBodyLimit::max(16 << 10))
        .layer(middleware::map_response(protect))
        .with_state(Arc::new(Site {
            watcher,
            logins: Logins::default(),
            cookie: format!("siding-{port}"),
            turns: Arc::new(Semaphore::new(THREADS)),
        }))
}

async fn protect(mut response: Response) -> Response {
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    response
        .headers_mut()
        .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

fn typed(kind: &str, body: impl IntoResponse) -> Response {
    (
        [(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"))],
        body,
    )
        .into_response()
}

/// For whatever may read the disk. A job that is queued cannot be taken back, so a request waits for
/// its turn here, where it ends with its connection.
async fn blocking(
    site: Arc<Site>,
    answer: impl FnOnce(&Site) -> Response + Send + 'static,
) -> Response {
    let turn = site.turns.clone().acquire_owned().await;
    let job = move || {
        let _turn = turn;
        answer(&site)
    };
    tokio::task::spawn_blocking(job)
        .await
        .unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response())
}

/// It takes no turn with the reports, so that a probe is answered however busy they are.
async fn health(State(site): Shared) -> Response {
    let network = &site.watcher.sources.network;
    let reason = match (network.readiness(), network.shut_out()) {
        (Err(reason), _) => network.without_addresses(&reason),
        (Ok(()), Some(reason)) => format!("the node is shut out of its fleet: {reason}"),
        (Ok(()), None) => return "ok\n".into_response(),
    };
    (StatusCode::SERVICE_UNAVAILABLE, reason + "\n").into_response()
}

async fn metrics(State(site): Shared) -> Response {
    blocking(site, move |site| {
        typed(
            "text/plain; version=0.0.4",
            metrics::render(
                &site
                    .watcher
                    .report(&Selection::default(), Audience::Anybody),
            ),
        )
    })
    .await
}

async fn json(
    State(site): Shared,
    headers: HeaderMap,
    Query(selection): Query<Selection>,
) -> Response {
    blocking(site, move |site| {
        let login = site.login(site.token(&headers));
        let report = site.watcher.report(&selection, audience(login.as_ref()));
        let text = serde_json::to_string(&report).expect("reports serialise");
        typed("application/json", text)
    })
    .await
}

fn audience(login: Option<&Login>) -> Audience {
    match login {
        Some(_) => Audience::LoggedIn,
        None => Audience::Anybody,
    }
}

async fn page(State(site): Shared, headers: HeaderMap, Query(visit): Query<Visit>) -> Response {
    blocking(site, move |site| {
        site.render(visit, site.token(&headers)).into_response()
    })
    .await
}

async fn log_in(
    State(site): Shared,
    Extension(caller): Extension<Caller>,
    Form(given): Form<Credentials>,
) -> Response {
    blocking(site, move |site| {
        let refuse =
            |status, refusal| (status, site.render(Visit { refusal, ..Visit::default() }, None)).into_response();
        if !caller.may_log_in {
            return refuse(
                StatusCode::FORBIDDEN,
                Some("This node requires TLS. Open this page with https:// to log in."),
            );
        }
        let Some(token) = site.logins.log_in(&site.watcher.sources.engine, &given.user, &given.password) else {
            tracing::warn!(client = %caller.address, user = ?given.user, "refused a login to the status page");
            return refuse(StatusCode::FORBIDDEN, Some("That login and password do not match."));
        };
        site.go_home(&format!("{token:032x}{}", if caller.is_encrypted { "; Secure" } else { "" }))
    })
    .await
}

async fn log_out(State(site): Shared, headers: HeaderMap) -> Response {
    site.token(&headers)
        .inspect(|token| site.logins.log_out(*token));
    site.go_home("; Max-Age=0")
}

impl Site {
    fn login(&self, token: Option<u128>) -> Option<Login> {
        self.logins.find(&self.watcher.sources.engine, token?)
    }

    fn render(&self, mut visit: Visit, token: Option<u128>) -> Html<String> {
        let login = self.login(token);
        (visit.conflicts_page, visit.page_rows) = (visit.conflicts_page.max(1), PAGE_ROWS);
        visit.lost_page = visit.lost_page.max(1);
        visit.login = login.as_ref().map(|login| login.name.clone());
        let selection = Selection {
            search: visit.search.clone(),
            show: visit.show,
            undelivered_days: visit.undelivered_days.parse().ok(),
            page: Some(visit.page),
        };
        let mut report = self.watcher.report(&selection, audience(login.as_ref()));
        if let Some(login) = login {
            let pages = conflicts::Pages {
                conflicts: visit.conflicts_page,
                lost_updates: visit.lost_page,
            };
            self.watcher.add_rows(&mut report, login, pages);
        }
        Html(views::page(&report, &visit))
    }

    fn token(&self, headers: &HeaderMap) -> Option<u128> {
        let lines = headers
            .get_all(header::COOKIE)
            .into_iter()
            .filter_map(|line| line.to_str().ok());
        let mut cookies = lines
            .flat_map(|line| line.split(';'))
            .filter_map(|cookie| cookie.trim().split_once('='));
        u128::from_str_radix(cookies.find(|(name, _)| *name == self.cookie)?.1, 16).ok()
    }

    fn go_home(&self, cookie: &str) -> Response {
        let cookie = format!(
            "{}={cookie}; Path=/; HttpOnly; SameSite=Strict",
            self.cookie
        );
        ([(header::SET_COOKIE, cookie)], Redirect::to("/")).into_response()
    }
}
