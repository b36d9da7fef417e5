// The status page. It only reads, and puts each text from the cluster into a text node.

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const SAMPLE_INTERVAL_MS = 5000;
const MAX_ROW_COUNT = 50;
const MAX_FAILURE_PAGE_COUNT = 20;
const EXPLAIN_FRAGMENT = '#explain=';
const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';

const getElement = (id) => document.getElementById(id);
const sumBy = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const maxBy = (items, getValue) => items.reduce((max, item) => Math.max(max, getValue(item)), 0);
const groupBy = (items, getKey) => [...Map.groupBy(items, getKey).values()];
const formatCount = (count) => count.toLocaleString('en-US');
const formatSeconds = (ms) => (ms === 0 ? '' : `${formatCount(Math.round(ms / 100) / 10)} s`);
const formatTime = (ms) => new Date(ms).toLocaleTimeString('en-GB');

async function fetchJson(path) {
  const token = sessionStorage.getItem('token');
  const response = await fetch(path, {
    headers: token === null ? {} : {Authorization: `Bearer ${token}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  // A fact that does not exist has 404 with a normal response.
  if (!response.ok && 'code' in body) {
    throw Object.assign(new Error(body.message), {code: body.code});
  }
  return body;
}

function createElement(tag, children = [], className = '') {
  const element = document.createElement(tag);
  element.append(...children);
  element.className = className;
  return element;
}

const createNote = (text) => createElement('p', [text], 'note');
const markIf = (isBad, text) => createElement('span', [text], isBad ? 'bad' : '');

function createFactLink(key) {
  return Object.assign(createElement('a', [key]), {href: EXPLAIN_FRAGMENT + encodeURIComponent(key)});
}

/** A cell is a number, a text or an element. */
function createTable(titles, rows) {
  if (rows.length === 0) {
    return createNote('None.');
  }
  const getClass = (index) => (typeof rows[0][index] === 'number' ? 'number' : '');
  const createRow = (tag, cells) => createElement('tr', cells.map((cell, index) =>
    createElement(tag, [typeof cell === 'number' ? formatCount(cell) : cell], getClass(index))));
  const shownRows = rows.slice(0, MAX_ROW_COUNT);
  return createElement('div', [
    createElement('table', [createRow('th', titles), ...shownRows.map((row) => createRow('td', row))]),
    rows.length > shownRows.length ? createNote(`${formatCount(rows.length - shownRows.length)} more are not shown.`) : '',
  ]);
}

/** Leaves unchanged content in place, so that a selection in it survives a refresh. */
function showContent(id, ...children) {
  const target = getElement(id);
  const next = target.cloneNode();
  next.append(...children);
  if (!next.isEqualNode(target)) {
    target.replaceChildren(...next.childNodes);
  }
}

function createSvgElement(tag, attributes, children = []) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** `points` have a timeMs and a value, oldest first. The line has a gap where a sample is missing. */
function createChart(points, maxValue, formatValue) {
  if (points.length === 0) {
    return createNote('No samples yet.');
  }
  const [left, right, top, bottom] = [70, 590, 10, 120];
  const last = points.at(-1);
  const startMs = Math.min(points[0].timeMs, last.timeMs - 12 * SAMPLE_INTERVAL_MS);
  const getX = (timeMs) => left + ((right - left) * (timeMs - startMs)) / (last.timeMs - startMs);
  const getY = (value) => bottom - ((bottom - top) * value) / maxValue;
  const path = points.map((point, index) => {
    const position = `${getX(point.timeMs)},${getY(point.value)}`;
    return point.timeMs - points[index - 1]?.timeMs === SAMPLE_INTERVAL_MS ? `L${position}` : `M${position}h0`;
  });
  const createLabel = (text, x, y, anchor) => createSvgElement('text', {x, y, 'text-anchor': anchor}, [text]);
  const description = `${formatValue(last.value)} at ${formatTime(last.timeMs)}`;
  return createElement('div', [
    createSvgElement('svg', {viewBox: '0 0 600 140', role: 'img', 'aria-label': description}, [
      ...[0, maxValue].flatMap((value) => [
        createSvgElement('line', {x1: left, x2: right, y1: getY(value), y2: getY(value)}),
        createLabel(formatValue(value), left - 6, getY(value) + 4, 'end'),
      ]),
      createLabel(formatTime(startMs), left, bottom + 16, 'start'),
      createLabel(formatTime(last.timeMs), right, bottom + 16, 'end'),
      createSvgElement('path', {d: path.join('')}),
    ]),
    createNote(description),
  ]);
}

function showCharts(nodes) {
  const groups = groupBy(nodes.flatMap((node) => node.samples), (sample) => sample.time_ms)
    .sort((first, second) => first[0].time_ms - second[0].time_ms);
  // Some nodes may not have taken the newest sample yet.
  if (groups.length > 1 && groups.at(-1).length < groups.at(-2).length) {
    groups.pop();
  }
  const createPoints = (getValue) => groups
    .map((samples) => ({timeMs: samples[0].time_ms, value: getValue((field) => sumBy(samples, (sample) => sample[field]))}))
    .filter((point) => !Number.isNaN(point.value));
  const shares = createPoints((sum) => sum('valid_lookup_count') / sum('lookup_count'));
  const backlog = createPoints((sum) => sum('stale_count'));
  showContent('valid-chart', createChart(shares, 1, (share) => `${Math.floor(share * 10000) / 100}%`));
  showContent('backlog-chart', createChart(backlog, Math.max(1, maxBy(backlog, (point) => point.value)), formatCount));
}

/** Returns the status of each shard on its leader. A deposed leader has a lower term. */
function findLeadingShards(statuses) {
  const shards = statuses.flatMap((status) => status.shards).filter((shard) => shard.leader);
  return groupBy(shards, (shard) => shard.shard)
    .map((leaders) => leaders.sort((first, second) => second.replica.term - first.replica.term)[0]);
}

/** Returns what is wrong with a node, or an empty text. */
function describeNodeProblem({status, error}) {
  if (!status) {
    return error;
  }
  if (!status.is_ready) {
    return `not ready ${status.root?.recovery_detail ?? ''}`.trim();
  }
  if (status.is_disk_stalled) {
    return 'its disk is stalled';
  }
  if ([status.root, ...status.shards.map((shard) => shard.replica)].some((replica) => replica?.commit_wait_seconds >= 2)) {
    return 'a group that it leads commits nothing';
  }
  return status.degradation === 'NONE' ? status.memory_shortage : `degraded: ${status.degradation}`;
}

function showNodes(nodes, topology) {
  showContent('nodes', createTable(
    ['Node', 'Zone', 'Address', 'State', 'Root', 'Shards', 'Leads', 'Release'],
    nodes.map((overview) => {
      const {node, status} = overview;
      const problem = describeNodeProblem(overview);
      const shards = status?.shards ?? [];
      const rootRole = status?.root?.is_leader ? 'leader' : topology.root_voters.includes(node.id) ? 'voter' : '';
      return [
        node.id, node.zone, node.client_address, markIf(problem, problem || 'ready'), rootRole,
        shards.length, shards.filter((shard) => shard.leader).length, status?.release ?? '',
      ];
    })));
}

function showStorms(leaders) {
  const storms = groupBy(leaders.flatMap((leader) => leader.storms), (storm) => `${storm.kind} ${storm.key}`)
    .map((parts) => [
      parts[0].key === '' ? 'new definitions, or several changes' : `${parts[0].kind.toLowerCase()} ${parts[0].key}`,
      parts[0].key === '' ? '' : String(maxBy(parts, (part) => part.revision)),
      formatSeconds(maxBy(parts, (part) => part.age_ms)),
      sumBy(parts, (part) => part.stale_count),
    ])
    .sort((first, second) => second[3] - first[3]);
  showContent('storms', createTable(['Cause', 'Revision', 'Age', 'Stale facts'], storms));
}

function showSubscriptions(leaders) {
  showContent('subscriptions', createTable(
    ['Name', 'Prefix', 'Lag', 'Consumers', 'Unacknowledged for'],
    groupBy(leaders.flatMap((leader) => leader.subscriptions), (subscription) => subscription.name).map((parts) => [
      markIf(parts[0].needs_resynchronization, parts[0].name),
      parts[0].prefix,
      sumBy(parts, (part) => part.lag_count),
      maxBy(parts, (part) => part.consumer_count),
      formatSeconds(maxBy(parts, (part) => part.unacknowledged_ms)),
    ])));
}

function findProblems(nodes, newest, shards) {
  const leaders = shards.map((shard) => shard.leader);
  const leaderlessShards = [...newest.topology.shards.keys()].filter((id) => !shards.some((shard) => shard.shard === id));
  const functions = groupBy(leaders.flatMap((leader) => leader.functions), (part) => part.function);
  const subscriptions = leaders.flatMap((leader) => leader.subscriptions);
  return new Set([
    ...nodes.filter(describeNodeProblem).map((node) => `Node ${node.node.id}: ${describeNodeProblem(node)}.`),
    !nodes.some((node) => node.status?.root?.is_leader) && 'The root group has no leader, so writes wait.',
    leaderlessShards.length > 0 && `No leader of shards ${leaderlessShards.join(', ')} answers, so the figures omit them.`,
    ...functions.map((parts) => parts.some((part) => part.stale_count > 0 && part.worker_count === 0)
      && `Function ${parts[0].function} has stale facts and no worker.`),
    ...functions.map((parts) => parts.some((part) => part.failed_count > 0)
      && `Function ${parts[0].function} has FAILED facts: ${formatCount(sumBy(parts, (part) => part.failed_count))}.`),
    leaders.some((leader) => leader.undefined_input_count > 0) && 'Facts wait for an input fact that is not defined.',
    leaders.some((leader) => leader.too_slow_count > 0) && 'The inputs of some facts change faster than they are repaired.',
    ...leaders.map((leader) => leader.blocking_subscription
      && `Subscription ${leader.blocking_subscription} has filled the outbox, so repairs stop.`),
    ...subscriptions.map((part) => part.needs_resynchronization && `Subscription ${part.name} must resynchronize.`),
    ...subscriptions.map((part) => part.stalled_consumer_count > 0 && `A consumer of ${part.name} has stalled.`),
    ...newest.sources.map((source) => !source.has_heartbeat && `Source ${source.name} has stopped, lags or is loading.`),
    ...newest.guards.map((guard) => `Prefix ${guard.prefix} is guarded for ${guard.reason}, so its readers wait.`),
  ].filter(Boolean));
}

/** Returns the number of FAILED facts. */
function showCluster({nodes}) {
  const statuses = nodes.map((node) => node.status).filter(Boolean);
  if (statuses.length === 0) {
    throw new Error('the node has not joined a cluster');
  }
  const newest = statuses.reduce((best, status) => (status.topology.revision > best.topology.revision ? status : best));
  const shards = findLeadingShards(statuses);
  const leaders = shards.map((shard) => shard.leader);
  const problems = [...findProblems(nodes, newest, shards)];
  showContent('summary', [
    `revision ${newest.topology.revision}`,
    `${formatCount(newest.evidence_count)} evidence records`,
    `${formatCount(sumBy(shards, (shard) => shard.fact_count))} facts`,
    `${formatCount(sumBy(leaders, (leader) => leader.stale_count))} not VALID`,
    `${formatCount(sumBy(leaders, (leader) => leader.commits_per_s))} commits/s`,
    `as of ${formatTime(Date.now())}`,
  ].join(' · '));
  showContent('problems', ...(problems.length === 0
    ? [createElement('li', ['None found.'])]
    : problems.slice(0, MAX_ROW_COUNT).map((problem) => createElement('li', [problem], 'bad'))));
  showCharts(nodes);
  showNodes(nodes, newest.topology);
  showStorms(leaders);
  showSubscriptions(leaders);
  showContent('sources', createTable(['Name', 'Heartbeat', 'LSN', 'Last error'], newest.sources.map((source) =>
    [source.name, markIf(!source.has_heartbeat, source.has_heartbeat ? 'alive' : 'absent'), source.lsn, source.error])));
  return sumBy(leaders.flatMap((leader) => leader.functions), (part) => part.failed_count);
}

async function loadFunctions() {
  const {functions} = await fetchJson('v1/functions');
  showContent('functions', createTable(['Function', 'Version', 'Workers', 'Not VALID', 'FAILED'], functions.map((info) => [
    info.function, info.version, info.workers.map((group) => `${group.worker_count} of version ${group.version}`).join(', '),
    info.stale_count, info.failed_count,
  ])));
  showContent('rollouts', createTable(
    ['Function', 'Versions', 'State', 'Moved', 'Changed', 'Unchanged', 'Failed', 'Detail'],
    functions.map((info) => info.rollout).filter((rollout) => rollout && rollout.state !== 'NONE').map((rollout) => [
      rollout.function, `${rollout.from_version} → ${rollout.to_version}`, markIf(rollout.state === 'PAUSED', rollout.state),
      `${rollout.moved_percent.toFixed(1)}% of ${rollout.target_percent.toFixed(1)}%`,
      rollout.changed_count, rollout.unchanged_count, rollout.failed_count, rollout.detail,
    ])));
}

async function loadWorkers() {
  const {workers} = await fetchJson('v1/workers');
  showContent('workers', createTable(['Name', 'Functions', 'Slots', 'Leases'], workers.map((worker) => [
    worker.name, worker.functions.map((offer) => `${offer.function} ${offer.version}`).join(', '),
    worker.slot_count, worker.lease_count,
  ])));
}

async function loadFailures(failedCount) {
  const groups = [];
  let cursor = 0;
  let pageCount = 0;
  while (failedCount > 0 && pageCount < MAX_FAILURE_PAGE_COUNT && (pageCount++ === 0 || cursor !== 0)) {
    const page = await fetchJson(`v1/list?statuses=FAILED&omit_facts=true&cursor=${cursor}`);
    groups.push(...page.groups);
    cursor = page.next_cursor;
  }
  const rows = groupBy(groups, (group) => `${group.function}\n${group.cause}`)
    .map((parts) => [parts[0].function, parts[0].cause, createFactLink(parts[0].example_key), sumBy(parts, (part) => part.count)])
    .sort((first, second) => second[3] - first[3]);
  showContent('failures', createTable(['Function', 'Message', 'Example', 'Facts'], rows),
    cursor === 0 ? '' : createNote(`These are a part of ${formatCount(failedCount)}. 'factd list --status failed --summary' counts all.`));
}

async function loadExplanation(key) {
  const fact = await fetchJson(`v1/explain/${encodeURIComponent(key)}`);
  const formatKey = (input) => (input.kind === 'FACT' ? createFactLink(input.key) : `${input.kind.toLowerCase()} ${input.key}`);
  const formatVersion = (version) => (version === 0 ? 'absent' : String(version));
  const fields = [
    ['Status', markIf(fact.status !== 'VALID', fact.status)],
    ['Function', fact.definition?.function],
    ['Version', fact.version > 0 && `${fact.version}, current at revision ${fact.validated_revision}`],
    ['Repair', fact.repair_state !== 'NONE' && [fact.repair_state, ...fact.waits_for].join(' ')],
    ['Failure', fact.failure_message],
  ];
  const createOptionalTable = (titles, rows) => (rows.length === 0 ? '' : createTable(titles, rows));
  showContent('explanation',
    createTable(['Fact', key], fields.filter(([, value]) => value)),
    createOptionalTable(['Changed input', 'Used version', 'Current version'], fact.stale_causes.map((cause) =>
      [formatKey(cause), formatVersion(cause.used_version), formatVersion(cause.current_version)])),
    createOptionalTable(['Direct input', 'Version'], fact.direct_inputs.map((input) => [formatKey(input), formatVersion(input.version)])));
}

/** A failed call replaces the content of its sections, so that none shows outdated figures. */
function reportFailure(promise, ...ids) {
  return promise.catch((error) => ids.forEach((id) => showContent(id, markIf(true, error.message))));
}

function showExplanation() {
  if (location.hash.startsWith(EXPLAIN_FRAGMENT)) {
    const key = new URLSearchParams(location.hash.slice(1)).get('explain');
    getElement('explain-key').value = key;
    reportFailure(loadExplanation(key), 'explanation').then(() => getElement('explanation').scrollIntoView());
  }
}

let areDetailsLoading = false;

/** These calls need the shards' leaders, so in an outage they must not delay the overview. */
async function loadDetails(failedCount) {
  if (!areDetailsLoading) {
    areDetailsLoading = true;
    await Promise.all([
      reportFailure(loadFunctions(), 'functions', 'rollouts'),
      reportFailure(loadWorkers(), 'workers'),
      reportFailure(loadFailures(failedCount), 'failures'),
    ]);
    areDetailsLoading = false;
  }
}

async function refreshPage() {
  const main = document.querySelector('main');
  let failure = null;
  try {
    loadDetails(showCluster(await fetchJson('v1/cluster')));
    if (main.hidden) {
      main.hidden = false;
      showExplanation();
    }
  } catch (error) {
    failure = error;
  }
  const needsToken = failure?.code === 'UNAUTHENTICATED';
  getElement('token-form').hidden = !needsToken;
  getElement('error').hidden = failure === null || (needsToken && sessionStorage.getItem('token') === null);
  showContent('error', failure === null ? '' : `Cannot read the status: ${failure.message}`);
  main.classList.toggle('outdated', failure !== null);
  if (needsToken) {
    showContent('summary', 'This cluster requires a token.');
  }
}

getElement('token-form').addEventListener('submit', (event) => {
  event.preventDefault();
  // A header cannot hold other characters, and no token has them.
  sessionStorage.setItem('token', getElement('token').value.replace(/[^!-~]/g, ''));
  getElement('token').value = '';
  refreshPage();
});
getElement('explain-form').addEventListener('submit', (event) => {
  event.preventDefault();
  history.pushState(null, '', EXPLAIN_FRAGMENT + encodeURIComponent(getElement('explain-key').value));
  showExplanation();
});
addEventListener('hashchange', showExplanation);

while (true) {
  if (!document.hidden) {
    await refreshPage();
  }
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
