import json,os,sys,glob,subprocess,time,re,struct
D='build/c240'; W='bench/s3load/workloads/documents.json'; B='build/release/dodeca'
open('/tmp/tune','wb').write(bytes(4096))
subprocess.run([B,'local','up','--dir',D,'--nodes-per-rack','20','--gateway-threads',sys.argv[1]],check=True,stdout=subprocess.DEVNULL)
C=json.load(open(D+'/cluster.json')); P=C['processes']
env=dict(os.environ,AWS_ACCESS_KEY_ID=C['access_key'],AWS_SECRET_ACCESS_KEY=C['secret_key'])
def load(*a): return json.loads(subprocess.run(['build/release/s3load','--endpoints',C['endpoints'][0],'--workload',W,'--bucket','bbb',*a],stdout=subprocess.PIPE,stderr=subprocess.DEVNULL,env=env).stdout)
def tids(p): return sorted(int(t.split('/')[-1]) for t in glob.glob(f"/proc/{p['pid']}/task/*"))
def setp(p,cpus,nice=0):
    for t in tids(p):
        try: os.sched_setaffinity(t,cpus); os.setpriority(os.PRIO_PROCESS,t,nice)
        except OSError: pass
N=[p for p in P if p['role']=='node']; G=[p for p in P if p['role']=='gateway']
def cpu():
    f=open('/proc/stat').readline().split()
    return [sum(sum(map(int,open(f"/proc/{p['pid']}/stat").read().rpartition(')')[2].split()[11:13])) for p in S) for S in (N,G)]+[int(f[4])+int(f[5]),int(f[8])]
print('preload',load('--preload-only','--setup-connections','1024')['preload']['ops_per_s'])
for a in sys.argv[2:]:
    m,rate=a.split(':'); ni=10 if 'n10' in m else 5 if 'n5' in m else 0
    for i,p in enumerate(N): setp(p,[12+i%19] if 'pin1' in m or 'all1' in m else range(12,32) if 'split' in m else range(32),ni)
    setp(G[0],range(12) if 'pin1' in m or 'split' in m else range(32))
    if 'all1' in m:
        for i,t in enumerate(tids(G[0])[1:]): os.sched_setaffinity(t,[i if i<12 else i-8])
    v=[0]*8
    for k,x in re.findall(r't(\d)=(\d+)',m): v[int(k)]=int(x)
    with open('/tmp/tune','r+b') as f: f.write(struct.pack('8q',*v))
    c=cpu(); r=load('--skip-preload','--rate',rate,'--duration','5'); w=r['windows'][0]
    print(f"{a} {r['total']['ops_per_s']:.0f} r {w['reads']['p50_ms']:.0f}/{w['reads']['p99_ms']:.0f} w {w['writes']['p50_ms']:.0f}/{w['writes']['p99_ms']:.0f} n,g,idle,steal",*[f'{(y-x)/500:.1f}' for x,y in zip(c,cpu())])
subprocess.run([B,'local','down','--dir',D],stdout=subprocess.DEVNULL); subprocess.run(['rm','-rf',D])
